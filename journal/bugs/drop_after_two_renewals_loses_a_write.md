# After two renewals, the first graph was dropped with a write that no other had

**Status:** fixed

**Found by.** A tester of the latest fixes.

**How it showed.** The graph in between had been dropped. A writer was still connected to the first, and wrote. That graph's drop was accepted.

**Cause.** A drop was checked only against the graphs that it had itself been swapped with.

**Fix.** It is checked against every graph that has taken its place, by any series of swaps.

**Test.** `python/tests/regressions/test_renewals.py::test_the_graph_of_two_renewals_ago_is_not_dropped_with_a_write`.

**Cost.** None.

**Review.** A tester who had not seen the fix reran the first script, which passed, and swapped in two imports of one export in turn. The first graph's drop was refused, with and without the graph in between.
