# A restore left the graph unreadable

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** The surviving log named a write whose parts were only on the lost disks, so replicas waited for ever.

**Cause.** The restore looked at the logs and not at the replicas.

**Fix.** Every server lists its checkpoints and intact parts (`replicas/inventory.rs`). A graph goes on from the newest epoch at which the most partitions are usable, and its later commits are taken out of the log. A Raft snapshot replaces the log only a minute after it is taken, so that there is a log to go back in.

**Test.** python/tests/regressions/test_restore.py::test_a_graph_goes_on_from_before_a_write_whose_parts_are_lost, whose graph could not be read before; and `a_new_group_can_be_founded_without_the_commands_of_the_snapshot_delay` in crates/replication/tests/files.rs.

**Cost.** Members hold up to a minute more of the Raft log. A graph cannot go back past the snapshot, since the catalog keeps no earlier bookmarks. The restore then names the partitions.

**Review.** An independent review lost the parts of a graph with string ids, and then those of its hidden graph, beside a second such graph. Each had exactly the writes up to its printed epoch, and took the others again.
