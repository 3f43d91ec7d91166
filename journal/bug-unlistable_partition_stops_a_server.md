# One partition's folder that cannot be listed keeps its whole server from starting

**Status:** open

**How it showed.** Every listing of one of a server's four partition folders failed with EIO. After 40 s the server served none of the four. Its log said to free some space or replace
the disk, and `shoal status` said that it waited for the catalog. The other two servers hold every partition, so this costs a replica of each and no data.

**Cause.** The check of the lineage lists every partition's folder before the server starts, and fails as a whole if one listing does (`suspects` in `replicas/lineage.rs`).

**Fix.** The [folders one level down](bug-unlistable_folder_stops_a_server.md) were dealt with. No fix has been attempted for this level. The check would have to remember which partition
it could not look at, so that a replica of a lost history is not opened later.

**Test.** `python/tests/known_bugs/5-hangs-and-failed-calls/unlistable_partition_stops_a_server.py`, which is expected to fail.
With the argument `control` the fault is one level down, and the server serves its sound partitions.

**Cost.** None.

**Review.** An independent review reproduced it on real servers. That review has not been checked by another.
