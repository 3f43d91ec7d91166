# One partition's folder that could not be listed kept its whole server from starting

**Status:** fixed

**Found by.** This was not recorded. It came to light during the work on related bugs.

**How it showed.** Every listing of one of a server's four partition folders failed with EIO. After 40 s the server served none of the four. Its log said to free some space or replace
the disk, and `shoal status` said that it waited for the catalog.

**Cause.** The check of the lineage lists every partition's folder before the server starts, and failed as a whole if one listing did (`suspects` in `replicas/lineage.rs`).

**Fix.** The server notes in a file `until-GRAPH-PARTITION` up to which epoch that folder can be of the present history, and goes on. Once the folder can be listed, the
[folders in it](unlistable_folder_stops_a_server.md) get that limit before any is opened. Until then that one replica is down, and `shoal status` says why. Its files are kept.
A server that must first go over to a restored history still waits for the folder, because it keeps a link to every file of the old history.

**Test.** In `python/tests/regressions/test_storage.py`, `test_a_partition_that_cannot_be_listed_costs_its_server_no_other`, in which no partition is served without the fix, and
`test_a_replica_of_a_lost_history_is_not_served_after_it_could_not_be_listed`, which guards the note.

**Cost.** One more kind of file, which exists only while a folder cannot be listed. The last release ignores it.

**Review.** An independent review read the note's life through a crash, a move away and back, and a return to an earlier checkpoint, and found no way to serve a lost history. It ran no new case.
From reading, a graph's folder `earlier/` or `parts/` that cannot be listed still kept the server waiting. That [was later fixed for `parts/`](unlistable_parts_or_earlier_stop_a_server.md).
