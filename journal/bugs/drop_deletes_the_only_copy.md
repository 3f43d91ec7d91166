# A drop deleted the only copy of a graph

**Status:** fixed

**Found by.** An independent review.

**How it showed.** An unrelated graph with a feed of the same name passed for the heir.

**Cause.** The proof compared names and counts.

**Fix.** An heir must have the graph's origin, and a graph that was swapped out is no heir of one in service. See [whole-exports.md](../whole-exports.md).

**Test.** `regressions/test_proofs.py`: `test_an_unrelated_graph_is_no_heir`.

**Cost.** A graph that was built from other tables needs `--force`.
