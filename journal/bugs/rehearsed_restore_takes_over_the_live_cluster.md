# A backup that was tried out on the retired founders took over the live cluster

**Status:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** The tester backed up three founders, replaced them, and started the backup on the retired machines. In a rolling restart, the live servers joined the backup's history, or went back
and forth between the two.

**Cause.** The history that began from the backup kept the cluster's id, and the founders were still on the live servers' `--cluster` lists.

**Fix.** That history now [begins with a restore](old_folders_of_a_grown_cluster_overrule_the_majority.md), under an id of its own. A catalog that works rejects such a restore, even if it has taken no write since the backup.

**Test.** python/tests/regressions/test_copied_folders.py::test_a_backup_that_is_tried_on_retired_founders_leaves_the_cluster_alone, and the rulings in succession.rs.

**Cost.** A trial that has taken no write is given up when a live server meets it. Its servers keep their files under `lost-*`.

**Review.** A tester who had not seen the fix read it, and reran the first script once and the test twice. The live cluster kept its history and its write. The tester tried no other form of a trial.
