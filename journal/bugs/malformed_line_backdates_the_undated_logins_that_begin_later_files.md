# A malformed line let edges without `known_at` go ahead of earlier files

**Status:** fixed

**Found by.** A tester.

**How it showed.** A run stopped at a malformed line of the first hour's file, but had written the undated login at the head of the second hour's, with the time 10. A read as of 10 then saw it.

**Cause.** Before a fault, a run writes the records that sort before it. It took an empty `known_at` for the earliest time, and not for [that of its neighbors](ingest_of_a_file_backdates_logins_without_known_at.md).

**Fix.** If some edges of a group have `known_at` and others lack it, a fault stops the run before it writes anything, as it does for files that are out of order.

**Test.** `regressions/test_known_at_in_files.py::test_a_malformed_line_lets_no_edge_without_known_at_go_ahead`, which fails without the fix.

**Cost.** The sound records before such a line wait for its correction.
