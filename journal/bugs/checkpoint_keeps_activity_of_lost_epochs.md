# A checkpoint held activity of later epochs
**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** With `--drop-idle`, a replica that was kept after a restore went on showing a node that the other replicas had dropped.

**Cause.** Compaction saves the time at which each node was last active, from a table that later epochs keep changing. The files could so hold the effect of an epoch
after the checkpoint's own. A restore that lost that epoch kept the replica, because it judges by the checkpoint's epoch.

**Fix.** After writing the files of nodes, and before it puts them in the manifest, compaction makes another checkpoint. The checkpoint's epoch then covers all that the files hold.

**Test.** `crates/graph/tests/graph/window.rs::a_checkpoint_holds_no_activity_of_epochs_that_were_applied_while_the_nodes_were_saved`. Without the fix one node outlives its window.

**Cost.** One more checkpoint in each round of compaction, in graphs that drop idle nodes.

**Review.** An independent review ran the test and read the change. Activity is noted only under the lock that the added checkpoint takes, so that checkpoint covers all that the files
can hold. It found no fault, and did not try it on real servers.
