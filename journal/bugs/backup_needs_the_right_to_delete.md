# A backup needed the right to delete

**Status:** fixed

**Found by.** An independent review.

**How it showed.** With `--backup-to`, no backup could be made to a bucket whose role may only write.

**Cause.** The command deletes the object by which workers prove that they see the store, and that error ended the run.

**Fix.** The error is ignored. A process uses one name for that object, so at most one is left for each run.

**Test.** `test_backup_lag.py`: `test_a_backup_needs_no_right_to_delete`.

**Cost.** None.
