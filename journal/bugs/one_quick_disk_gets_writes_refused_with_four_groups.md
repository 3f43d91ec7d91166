# With four written groups, one quick disk got writes refused

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The two replicas whose disks took 5 ms longer to sync fell ever further behind.

**Cause.** Every order began with a checkpoint, which added a file to each written group, and then joined four files of the first group that had four. With four groups or more, work was always due. The quickest replica set the pace of those orders.

**Fix.** Joining calls for an order only if that pays, the groups take turns, and from format 13 one order serves them all. See [many tables](../many-tables.md). The quickest replica still sets the pace, but the number of orders now follows the writes.

**Test.** `steady_writes_to_many_groups_take_few_orders_and_leave_few_files` in `crates/graph/tests/graph/many_groups.rs`. In the review's script no write fails.

**Cost.** A few more small files wait for the next checkpoint.
