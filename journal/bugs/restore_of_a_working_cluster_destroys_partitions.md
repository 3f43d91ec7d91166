# A restore of a working cluster destroyed partitions

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** With one server down or removed, a restore under writes left partitions with no usable replica.

**Cause.** The new Raft group was founded from one log while the old group went on committing, and replicas checkpointed those epochs.

**Fix.** Each server is held out of its Raft group before its log is read (`Hold` in `catalog/fence.rs`). The hold is a lease of five seconds, so a restore that dies blocks nothing for long. The second way to restore, inside the running group, is gone, because it could not tell the exact epoch.

**Test.** python/tests/regressions/test_restore.py::test_no_write_is_acknowledged_after_the_log_is_chosen. Before, writes were acknowledged eight epochs past the printed one.

**Cost.** Every restore now restarts the servers, also on a healthy cluster. Writes stop while it surveys.

**Review.** An independent review ran two restores at once and in a row, and 283 dry runs under heavy writes, which restarted nothing and gave no false warning. It found that the lease could end as the restore was made, so that the old group acknowledged writes again. The hold is now sealed first (see interrupted_restore_loses_later_writes.md).
