# A restore preferred an empty catalog to a backup

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** The log of a Raft group that had been founded anew won against the copy that was put back, and all replicas were deleted.

**Cause.** Logs were compared by term and index alone.

**Fix.** Each server replays its log for the survey, and one in which no cluster was founded counts as none.

**Test.** python/tests/regressions/test_restore.py::test_a_copy_of_the_catalog_is_preferred_to_none. Before, no graph was left.

**Cost.** A plan takes as long as replaying a log.

**Review.** An independent review took away every server's `identity` as well as its catalog, let them run, and then put one backup back. The restore chose it, and every write was there.
