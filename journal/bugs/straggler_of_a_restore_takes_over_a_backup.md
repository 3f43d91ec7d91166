# One server that missed the return to a backup made the cluster discard its catalog

**Status:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** The tester backed up six servers, ran `shoal restore`, and later took the five members back to the backup. They acknowledged a write. When the sixth server started, all five
followed it into the earlier restore, whose catalog nobody had any more.

**Cause.** The history that began from the backup kept the cluster id from before the restore. So the restore looked like news, and the new epochs had lower numbers than those that it had weighed.

**Fix.** That history now has [an id of its own](old_folders_of_a_grown_cluster_overrule_the_majority.md), and is a sibling of the earlier restore. A server without a log changes over to a sibling that works, if
the servers that are left in its own history can have no majority (restore/copies.rs). The straggler may also be running as the others start. So neither a copy nor a working catalog follows a restore while no server that answers has its log.

**Test.** python/tests/regressions/test_copied_folders.py::test_a_server_without_a_seat_is_left_behind_in_a_restored_history, and a ruling in succession.rs. The test found that a member could weigh the restore before it had read its log, and so before it knew
that it ran on a copy. That is now asked after the log is read.

**Cost.** A straggler that has a log of the catalog keeps it, and stays out until the operator starts it on an empty folder. Its log says so.

**Review.** A tester who had not seen the fix read it, and reran the first script once and the test twice. The tester also took three servers back to a backup from before a restore, under load.
Nothing was lost.
