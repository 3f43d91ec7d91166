# `num_edges` lacked the caller's own write

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A few times in a hundred, on a graph with a window.

**Cause.** A replica's report took its counts first and its epoch later.

**Fix.** Counts are [those of the epoch that is asked for](counts_of_a_windowed_graph_mix_epochs.md).

**Test.** `regressions/test_counts.py::test_a_count_has_its_own_write_and_no_sealed_edge_that_this_made_expire`.

**Cost.** None of its own.
