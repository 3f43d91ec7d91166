# The counts of a graph with a window mixed epochs

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Each write added 1,000 edges, and `num_edges` was often no multiple of that.

**Cause.** Each partition was counted at whichever epoch its foremost replica had applied.

**Fix.** A replica remembers the sizes of its last 1,024 epochs, and reports those of the one that it is asked for (`graph/src/replica/sizes.rs`).

**Test.** `regressions/test_counts.py::test_counts_have_all_of_a_write_or_none`.

**Cost.** Those sizes, which are a few numbers for each table and epoch.
