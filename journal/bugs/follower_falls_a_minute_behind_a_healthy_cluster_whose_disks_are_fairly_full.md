# A follower fell a minute behind a healthy cluster whose disks were fairly full

**Status:** fixed

**Found by.** An independent review.

**How it showed.** With under twice the reserve free, the follower stuck for a minute at a time, and the backup was up to 67 s old.

**Cause.** Such servers save after two seconds and delete their parts at once. The follower took the missing parts for a passing failure.

**Fix.** A short disk keeps the last minute of what a backup lacks, and a full one the last ten seconds. Parts that no server has are a gap, after which the follower takes a base at once.

**Test.** `regressions/test_backup_status.py`: `test_a_follower_on_disks_that_are_fairly_full`.

**Cost.** A short disk holds up to a minute more of writes while a follower is late.
