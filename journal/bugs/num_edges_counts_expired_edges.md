# The count of edges included those that had left the window
**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** `graph.num_edges` and `shoal status` said 20,001 when the epoch held 1,968 edges.

**Cause.** Replicas subtracted only the entries that compaction had found to be expired, which it does after the retention time.

**Fix.** A replica of a graph with a window keeps the time of each list's oldest entry in the window (`crates/graph/src/lists/expiry.rs`). When an epoch moves the window, it searches
the lists that lose an entry and subtracts those entries. The count no longer depends on compaction. If a partition cannot be counted, the status warns.

**Test.** `python/tests/regressions/test_content.py::test_edges_that_left_the_window_are_not_counted`, which fails on the old servers.
`crates/graph/tests/graph/window.rs::the_counts_of_nodes_and_edges_are_exact_after_every_epoch_and_every_restart` compares with a model.

**Cost.** Only in graphs with a window: 8 bytes for each node of a replica, two searches of a list in each epoch in which it loses entries, and one pass over the entries when a replica
is opened. A jump of the clock over the whole window makes that epoch search every list. The times were not measured.

**Review.** An independent review compared `num_edges` with a sample of every list on three servers, after each of 25 writes with self-loops. The clock moved by steps from nothing to
more than the window, and a server was restarted. The count was always exact. On the old servers it was wrong by 500 to 960.
