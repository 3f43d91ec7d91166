# An erasure took a minute after a backup that had finished

**Status:** fixed

**Found by.** An independent review.

**How it showed.** `shoal backup` had exited with 0, and the erasure of one node then took 60 s in place of about 5.

**Cause.** The catalog kept the log for the backup until that had been silent for a minute. With that mended it still took 31 s, since the checkpoints that it had borrowed stayed lent.

**Fix.** A backup that does not follow says that it has ended, and any backup gives back each checkpoint that it has copied.

**Test.** `catalog/tests/catalog/backups.rs`: `the_log_does_not_wait_for_a_backup_that_has_ended_has_been_killed_or_has_been_replaced`, and `regressions/test_backup_status.py`: `test_a_finished_backup_holds_up_no_erasure`.

**Cost.** Format level 3, and a new call that earlier servers refuse without harm.
