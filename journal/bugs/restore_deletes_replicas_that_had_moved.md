# A restore deleted replicas that had moved

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** After a restore from a log older than the cluster's growth, 4 of 10 partitions were on no disk.

**Cause.** A replica that the catalog did not place on its server was deleted on the catalog's word alone.

**Fix.** The restore places each partition where it is found (`restore/choice.rs`), with the commands of an ordinary move. And such a replica is deleted only once a majority of the partition's servers say that they have one (`replicas/strays.rs`).

**Test.** python/tests/regressions/test_restore.py::test_replicas_that_have_moved_since_the_log_ended_are_used, whose graph could not be read before; and test_a_replica_that_was_away_during_the_restore_is_kept_for_another.

**Cost.** A replica that has moved away stays on disk while most of its successors are down.

**Review.** An independent review drained two of three founders, wrote again, destroyed all three, and restored from a log of before the moves. Every row and every write in that log was read back.
