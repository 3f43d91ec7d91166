# A failed read revived a replica of a lost history

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** A server returned after a restore, and its first read of one manifest failed. That replica then served the lost rows under the new history's
epochs.

**Cause.** The check of the lineage took a manifest or a folder that it could not read for one that held no lost epoch.

**Fix.** A partition's folder that cannot be listed fails the check, which is tried again. A folder whose manifest cannot be read is renamed to `N.until-E`, where E is the
last epoch that both histories share. It is never opened in place, and is set aside if its manifest later proves to be past E. The name outlasts a restart, by
when the old lineage has been replaced, and one bad sector does not keep the whole server from starting.

**Test.** `python/tests/regressions/test_storage.py::test_a_replica_of_a_lost_history_is_not_served_after_its_manifest_failed`, for an error that happens once
and for one that lasts until a restart. Without the fix one answer mixes two histories.

**Cost.** A new kind of folder name, which exists only until the replica is repaired. The earlier release ignores such a folder, and copies from a peer.

**Review.** An independent review played the script again, and followed a folder with a limit through mending, lending and a second start by reading. It found
no way to serve a lost epoch. It found that [one folder that could not be listed stopped a server](unlistable_folder_stops_a_server.md), which is fixed.
