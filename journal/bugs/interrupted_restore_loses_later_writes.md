# A restore that was interrupted lost writes that were acknowledged after it

**Status:** fixed

**Found by.** This was not recorded. It came to light during the work on related bugs.

**How it showed.** A cluster that took writes was restored, and the chosen server was paused or killed as it made the restore, or the command was killed and that server was slow to restart. Five seconds later the others took writes again. When the chosen server returned, they followed it and those writes were gone. If the operator had restored again meanwhile, the server could come back as a second cluster, and gave one new client in twenty the old graph.

**Cause.** The hold on the old Raft group was only a lease, which could end after the restore was made and before the others heard of it. It could also be taken again after it had ended. And a second restore knew nothing of the first.

**Fix.** A lease that has ended cannot be renewed. Just before the restore is made, the chosen server seals every server's hold, which fails if a lease has ended (`catalog/hold.rs`). A seal lasts until the server follows the restore, or the chosen server says that it made none. A second restore counts the first among its predecessors, so that the first one's server follows it.

**Test.** python/tests/regressions/test_restore_interrupted.py. Without the fix, three of its cases failed, and acknowledged writes were missing.

**Cost.** If the chosen server dies in the moment between the seals and telling the others, the cluster takes no writes until it returns or the operator restores again. The seal has since been [put on disk](restore_in_doubt_loses_later_writes.md).

**Review.** An independent review killed one of five servers as it saved its seal, under writes, and started it again eight seconds later. No acknowledged write was lost. What it found about
servers that a restore does not reach is in [the later fix](restore_in_doubt_loses_later_writes.md).
