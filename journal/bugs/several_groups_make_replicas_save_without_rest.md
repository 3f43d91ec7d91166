# With several written groups, replicas saved as fast as their disks allowed

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A trickle of rows to eight groups made up to 20 checkpoints a second.

**Cause.** Every order began with a checkpoint, which added a file to each written group, and then joined four files of the first group that had four. With four groups or more, work was always due.

**Fix.** Joining calls for an order only if that pays, the groups take turns, and from format 13 one order serves them all. See [many tables](../many-tables.md).

**Test.** `steady_writes_to_many_groups_take_few_orders_and_leave_few_files` in `crates/graph/tests/graph/many_groups.rs`. The review's script now counts 2 checkpoints in 30 s.

**Cost.** A few more small files wait for the next checkpoint.
