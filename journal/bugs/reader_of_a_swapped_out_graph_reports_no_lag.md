# The reader of a swapped-out graph reported no lag

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A service with `max_lag=2` went on scoring on a frozen graph.

**Cause.** The lag counted only the graph's own writes, of which there are no more.

**Fix.** From format 15 on the catalog keeps the time of the swap, and a reader's lag counts from a second before it. Catalog time stands still without a leader, so a server also goes back to its last confirmation from before it heard of the swap. At first one that had restarted used catalog time alone, and a tester found that a full stop was then missing from the lag. Such a server now says that it cannot tell, as all do for a swap from before the upgrade. The status and the metrics are as before, so that no alert fires.

**Test.** `regressions/test_after_a_swap.py::test_a_swapped_out_graph_lags_from_the_swap_until_it_is_swapped_back`.

**Cost.** A live read of such a graph takes one more round, since every server seems stale.
