# A write of 3 MB took 600 MB

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** A job refreshed the features of every node of a graph with times. The 65th write passed the limit on all replicas.

**Cause.** Each node's array of versions doubles, and all did so in the same write.

**Fix.** Each version is charged four records, and the index keeps count of how much of that its arrays have yet to take. That memory does not count as free. The directory's hash tables and the lists' tails, which also double together, are treated alike. See [the budget](../budget.md).

**Test.** `python/tests/regressions/test_budget.py::test_versions_that_all_double_in_one_write_have_their_room`, which passes its limit without the fix, and `crates/graph/src/rows/index.rs::the_doubling_of_arrays_is_foretold`.

**Cost.** Such a graph is refused writes before the doubling. The old arrays are still reused only by arrays of their size, so a version can take 100 bytes. memory.md now says so.

**Review.** An independent review filled servers of 400 to 700 MiB with seven kinds of write that make everything double at once: versions with and without times, eight versions of each node in a write, an edge for every node with and without
attributes, and new nodes. Each was refused in time, and no server passed 75% of its limit, before or after a restart. It found nothing.
