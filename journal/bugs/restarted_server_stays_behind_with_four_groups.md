# With four written groups, a restarted server stayed behind

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A minute after its start it was still carrying out the orders that it had missed.

**Cause.** Every order began with a checkpoint, which added a file to each written group, and then joined four files of the first group that had four. With four groups or more, work was always due. The peers thus gave orders as fast as any disk could take them.

**Fix.** Joining calls for an order only if that pays, the groups take turns, and from format 13 one order serves them all. See [many tables](../many-tables.md).

**Test.** `steady_writes_to_many_groups_take_few_orders_and_leave_few_files` in `crates/graph/tests/graph/many_groups.rs`. In the review's script the cluster is healthy 13 s after the start.

**Cost.** A few more small files wait for the next checkpoint.
