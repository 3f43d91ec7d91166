# A backup that was copied back after a removal kept later writes

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A server got a seat after the backup. `cp -a` left its log in place, and the cluster began a new history from that log.

**Cause.** The log counted as a copy, and was the longest.

**Fix.** The automatic restore waits, and says what to do, if one of the longest log's members has a log that lacks its writes and does not name its server as a member. The manual says to empty the folders first.

If every seat has changed hands since the backup, no member's copy can show it. So a folder's mark now says whether the folder has a log. A server that finds its own mark beside that of a backup without one
sets its log aside, as if the folder had been emptied. Backups of earlier releases have no such note, and only the first check covers them.

**Test.** `regressions/test_backups_copied_back.py`.

**Cost.** A cluster that is moved while a member has missed a change of seats may need `shoal restore`.
