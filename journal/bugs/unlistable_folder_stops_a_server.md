# One replica's folder that could not be listed kept its whole server from starting

**Status:** fixed

**Found by.** An independent review of earlier fixes.

**How it showed.** An independent review failed every call inside one replica's folder for good, as a bad sector in a directory does. The server waited at its
start for ever, with all its other replicas. The fix for [a revived lost history](read_error_revives_lost_history.md) had caused this.

**Cause.** Without the manifest, the names of the files tell which epochs a folder holds. A failure to list them failed the check of the lineage.

**Fix.** Such a folder is taken to hold any write so far (`replicas/generation.rs`). So it is replaced only by a checkpoint that has them all, and it is not opened
in place.

**Test.** `crates/server/tests/simulation/repairs.rs::a_folder_that_can_never_be_listed_is_replaced_by_a_peers_checkpoint`. Without the fix the server never serves.
`::the_only_checkpoint_of_a_write_is_kept_while_its_folder_cannot_be_listed` guards against a loss.

**Cost.** None.

**Review.** An independent review failed every call on such a folder, also its rename, and the server again waited for ever. The limit is now noted for the whole partition if the rename fails, so only that replica
is down (`test_a_replica_that_can_be_neither_read_nor_renamed_costs_its_server_no_other` in python/tests/regressions/test_storage.py).
