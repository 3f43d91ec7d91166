# Servers that were added after a backup refused a seat for ever

**Status:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** The tester backed up three servers, added two, and took the three back to the backup. In half of the tries the two then declined their seats for ever, and the cluster never got healthy.

**Cause.** The new history kept the id of the Raft group. So the two kept their old logs, and compared positions in them with positions in the new one.

**Fix.** The new history is [begun by a restore](old_folders_of_a_grown_cluster_overrule_the_majority.md). The two follow it, set their logs aside, and join as new members.

**Test.** python/tests/regressions/test_copied_folders.py::test_servers_that_were_added_after_a_backup_join_its_new_history. Whether the two declined depended on who was elected. The test also checks that they have
left the old cluster, which fails every time without the fix.

**Cost.** None beyond that of the restore.

**Review.** A tester who had not seen the fix reran the first script and the test, and started further servers on empty folders beside copies of one to seven servers. Every cluster became healthy,
with all its members.
