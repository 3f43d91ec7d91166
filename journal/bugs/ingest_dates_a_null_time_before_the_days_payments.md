# An ingest dated a row with a null time before the day's payments

**Status:** fixed

**Found by.** Reading the fixes of the ingest.

**How it showed.** If other rows had times, it was seen by reads from before the edges that it reflects.

**Cause.** Rows came last only if none of them had a time.

**Fix.** Those without one come last anyway, unless a node has rows of both kinds. The table is then a history, in which a null marks the oldest row, and putting that last would overwrite the newer ones. The choice is made once for a group of files, so deleting one of them cannot change the order.

**Test.** `regressions/test_changing_folders.py`: `test_a_null_time_beside_dated_rows_does_not_show_the_future`.

**Cost.** Such rows' ids are sorted once more. If such a file is beside a record that cannot be read, none of the new files is written.
