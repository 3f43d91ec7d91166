# A reboot of the follower's machine left a gap in the backup

**Status:** fixed

**Found by.** An independent review.

**How it showed.** `shoal backup --follow` was away for 90 s, beside servers with plenty of room. The epochs of that time could never be restored, and nor could later ones until a new base was complete.

**Cause.** The catalog kept the log for a backup for one minute, whatever room there was.

**Fix.** It keeps it for twenty, as for a slow replica, and remembers a silent follower for as long. A restarted follower takes over the place of the one before it at the same store. Lack of room cuts the log sooner, and so does an erasure that has waited a minute.

**Test.** `catalog/tests/catalog/backups.rs`, and `test_backup_command.py`: `test_writes_go_on_while_the_store_takes_nothing`.

**Cost.** Format level 3. After a follower has died, the servers keep up to twenty minutes of writes on disk, and their records in memory, within the limits that they have for a slow replica.
