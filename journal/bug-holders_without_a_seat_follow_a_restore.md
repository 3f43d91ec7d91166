# Servers without a seat followed a restore, and deleted the only parts of a later write

**Status:** fixed

**How it showed.** One of seven servers was restored while the others were paused, and was then stopped. The others acknowledged a write and were killed. The
two that were not members of the catalog were given back their earlier note `last-write`, as if they had died before they made the new one. They started before
the members, and followed the restore. When the members returned 70 s later, the restore was given up, but six partitions waited in vain for that write's parts.
If the members returned within 30 s, or the notes were left alone, nothing was lost.

**Cause.** Such a server has no log, so only the note tells it of [a write that came after the restore](bug-reported_restore_loses_later_writes.md). It makes
the note when it hears of the commit, which may be after the acknowledgement. In the restored history nothing names the write's parts, so they expired. Only the
folders `lost-*` still had them.

**Fix.** A server that returns to a history takes up the replicas and parts that it had kept in `lost-*` when it left (`server/src/restore/change.rs`). That is
the disk on which the old catalog counts. The file `left` names that folder.

**Test.** `python/tests/regressions/test_restore_interrupted.py::test_a_write_after_a_restore_is_kept_by_servers_without_a_seat_that_followed_it`, in which the
cluster never becomes healthy without the fix, and a unit test in `change.rs`. The first script, which waited for the parts to expire, now passes too.

**Cost.** One more small file. If the operator has deleted `lost-*` by then, the parts are gone.

**Review.** Not yet reviewed.
