# An ingest stopped when a folder was emptied

**Status:** fixed

**Found by.** An independent review.

**How it showed.** On a day without new accounts, the day's edges were not written.

**Cause.** An empty folder was refused, as for an import.

**Fix.** It is an empty table. So is a missing one, if an earlier run was given that same path. A mistyped path is still an error.

**Test.** `regressions/test_changing_folders.py`: `test_a_folder_may_be_emptied_and_a_name_used_again`.

**Cost.** None.
