# A backup of running servers that is copied back in place keeps the history

**Status:** open

**How it showed.** The folders of three idle, running servers were copied. After one write the servers were stopped, and the copies were put back with `cp -a`. The next write
got the same epoch of the same history, with another row. A saved `history.mark` was refused with `OtherHistory`, so only those who compare or save the name are misled.
docs/restoring.md calls a backup sound only if the cluster was stopped, but nothing refuses this one.

**Cause.** The subfolder by which a server [recognizes a copy](bug-backup_copied_in_place_keeps_the_history.md) is replaced only at a start. With no start since the backup, the
backup's subfolder is the one that is still there, and `cp` leaves it as it is.

**Fix.** None has been attempted. Replacing the subfolder while the server runs would narrow the gap.

**Test.** `python/tests/known_bugs/2-wrong-answers/live_backup_copied_in_place_keeps_the_history.py`, which is expected to fail.
With the argument `control` the servers restart once after the backup, and the history changes.

**Cost.** None.

**Review.** An independent review reproduced it on real servers. That review has not been checked by another.
