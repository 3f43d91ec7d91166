# An ingest was stuck when a new file began like a deleted one

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The second day's list of merchants was refused.

**Cause.** It was taken for the first day's file, renamed.

**Fix.** Rows may come again, unless the file also has the old time of modification. See [files by content](../files-by-content.md).

**Test.** `regressions/test_changing_folders.py`: `test_each_day_may_bring_the_whole_list_of_nodes_again`.

**Cost.** A copy of an old file of rows is written again.
