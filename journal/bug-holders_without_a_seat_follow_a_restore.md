# Servers without a seat follow a restore, although they hold the only parts of a later write

**Status:** open

**How it showed.** One of seven servers was restored while the others were paused, and was then stopped. The others acknowledged a write and were killed. The two that were not members of the catalog were given back their earlier note
`last-write`, as if they had died before they made the new one. They started before the members, and followed the restore. When the members returned 70 s later, the restore was given up, but six partitions waited in vain
for that write's parts. If the members returned within 30 s, or the notes were left alone, nothing was lost.

**Cause.** Such a server has no log, so only the note tells it of [a write that came after the restore](bug-reported_restore_loses_later_writes.md). It makes the note when it hears of the commit, which may be after the acknowledgement.
In the restored history nothing names the write's parts, so they presumably expire. The folders `lost-*` should still have them.

**Fix.** None was built. A server could record when it last stored a part, before it gives the receipt, and wait for the old members' verdict if that was after the restore. But a stored part need not have been committed, and the old
members are usually lost for good, so the operator would need a way to end that wait. Another way is to keep the parts from before a change of history for as long as the restore may be given up.

**Test.** python/tests/known_bugs/1-lost-data/holders_without_a_seat_follow_a_restore.py

**Cost.** None.

**Review.** An independent review found it.
