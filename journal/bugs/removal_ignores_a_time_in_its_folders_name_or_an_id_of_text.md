# A removal ignored a time in its folder's name, or an id of text

**Status:** fixed

**Found by.** A tester, in the first form of the fix.

**How it showed.** Every edge of the pair went.

**Cause.** Only columns of integers and timestamps counted as ids or times.

**Fix.** Any field with a digit does, and an id or a time in a folder's name is refused.

**Test.** `regressions/test_ways_of_removing.py`: `test_an_ingest_ignores_no_field_that_may_name_an_edge`, `test_a_time_in_the_name_of_a_folder_is_refused`.

**Cost.** None.
