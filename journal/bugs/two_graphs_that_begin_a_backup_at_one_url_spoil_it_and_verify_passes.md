# Two graphs that began a backup at one URL spoiled it, and `--verify` passed

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Two followers started together. Both ran on, `--verify` listed their epochs, and every restore failed.

**Cause.** A backup looked for another history only before it stored anything, and `--verify` did not compare histories.

**Fix.** A backup first writes its history to the object `history`, on condition that there is none, and reads it back. If the store ignores the condition, it waits two seconds before reading. A follower reads it again in each round. `--verify` now also works out the plan of a restore.

**Test.** `regressions/test_backup_status.py`: `test_one_place_takes_one_history`.

**Cost.** One more object, which earlier releases ignore. `--verify` reads the log's pieces twice. On a store without conditional writes, a rival whose write takes over two seconds is noticed only afterwards.
