# Writes that are acknowledged while a restore is in doubt can be lost

**Status:** open

**How it showed.** The chosen server was killed just after it had made a restore, and the command said that the outcome was not known and that no writer should go on.
The other four of five servers were restarted, and acknowledged 20 writes. When the chosen server returned they followed it into a new history, without any of those writes.
The same happened on three servers with no restart, when two were paused during the restore. Two of three that were both restarted took no writes, since they wait for the third before they vote.

**Cause.** A seal is only in memory, and a restore goes ahead without the servers that do not answer. A majority without seals goes on in the old history, and
later follows the restore although its own log has grown since.

**Fix.** The [seal](bug-interrupted_restore_loses_later_writes.md) covers servers that answered and keep running. No fix has been attempted for the rest. A seal on disk would
cover restarts. Servers that were never reached would have to refuse a restore that lacks their later writes.

**Test.** `python/tests/known_bugs/1-lost-data/restore_in_doubt_loses_later_writes.py`, which is expected to fail.
With the argument `unreached` it plays the second case. With `control` nobody restarts, and the writes are refused.

**Cost.** None.

**Review.** An independent review reproduced it on real servers. That review has not been checked by another.
