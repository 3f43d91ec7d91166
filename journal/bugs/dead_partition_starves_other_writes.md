# Writes to a dead partition shut out those to healthy ones

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** With two replicas of one partition lost, a thousand writes a second to it took every place at every gateway, and writes to other partitions were refused as overloaded.

**Cause.** A write keeps its place until its deadline, so that it outlasts a restart.

**Fix.** Once a gateway is half full, a write that needs a partition whose majority the catalog's leader does not hear gives up its place, with an error that names the partition (`gateway/hopeless.rs`).
A partition whose servers are heard but do not keep up [was covered later](slow_partition_crowds_out_other_writes.md).

**Test.** `python/tests/regressions/test_budget.py::test_writes_to_a_dead_partition_leave_room_for_others`. Without the fix no write gives up its place before its deadline.

**Cost.** On a busy gateway such a write fails at once, and its client has to send it again.

**Review.** An independent review found that writes to a partition whose disks are full kept their places in the same way. They now give them up too (`test_writes_to_a_partition_with_full_disks_leave_room_for_others`).
