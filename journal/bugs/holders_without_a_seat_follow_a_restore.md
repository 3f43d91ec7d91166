# Servers without a seat followed a restore, and deleted the only parts of a later write

**Status:** fixed

**Found by.** This was not recorded. It came to light during the work on related bugs.

**How it showed.** One of seven servers was restored while the others were paused, and was then stopped. The others acknowledged a write and were killed. The
two that were not members of the catalog were given back their earlier note `last-write`, as if they had died before they made the new one. They started before
the members, and followed the restore. When the members returned 70 s later, the restore was given up, but six partitions waited in vain for that write's parts.
If the members returned within 30 s, or the notes were left alone, nothing was lost.

**Cause.** Such a server has no log, so only the note tells it of [a write that came after the restore](reported_restore_loses_later_writes.md). It makes
the note when it hears of the commit, which may be after the acknowledgement. In the restored history nothing names the write's parts, so they expired. Only the
folders `lost-*` still had them.

**Fix.** A server that returns to a history takes up the replicas and parts that it had kept in `lost-*` when it left (`server/src/restore/change.rs`). That is
the disk on which the old catalog counts. The file `left` names that folder.

**Test.** `python/tests/regressions/test_restore_interrupted.py::test_a_write_after_a_restore_is_kept_by_servers_without_a_seat_that_followed_it`, in which the
cluster never becomes healthy without the fix, and a unit test in `change.rs`. The first script, which waited for the parts to expire, now passes too.

**Cost.** One more small file. If the operator has deleted `lost-*` by then, the parts are gone.

**Review.** An independent review found that this fix could lose writes, and fixed that. A member whose log has diverged sets it aside and stays in its cluster. That counted as a return, so the second time, or
after a restore had been given up, its replicas and parts were replaced by those of an old `lost-*`. Only a server that changes its cluster now takes up kept files
(`change.rs::a_server_that_stays_in_its_cluster_keeps_its_latest_files`, which loses a part without that). This was shown on a folder, and not on running servers. By reading, a crash at any step and a deleted
`lost-*` do no harm. A `lost-*` that is half deleted is taken up as it is, like a damaged disk.
A second, brief one missed that case and found no other. It noted that if the file `left` is damaged, the server takes nothing up and does not say so. The parts then stay in `lost-*`.

Another review made one of five running members diverge twice, by putting back images of the other four. If kept files were taken up within one cluster, its graph's folder went back to the first `lost-*`. Now the folder stays,
and every write of the surviving history was read with another server down. Its peers made up for the loss either way, so no lost write was shown.
