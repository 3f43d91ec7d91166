# An early batch through a hub without times was refused as too large

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A million accounts were in one country. A batch of about 11,000 nodes, as of a time when 1,100 existed, was over a limit.

**Cause.** The client widens its draws until enough neighbors exist, and all that it drew counted against the batch's limits.

**Fix.** It draws in slices of about two million entries, counts only what it keeps, and asks once when each neighbor was created.

**Test.** `regressions/test_dating.py::test_neighbors_that_do_not_exist_yet_count_against_no_limit`.

**Cost.** Such a batch still reads much of the hub's list for each seed, and is slow. Imported entries have no dates, since giving them some would change the batches of stored graphs.
