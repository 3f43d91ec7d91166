# With eight written groups, a replica's files piled up without end

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Each write gave one row to each of eight groups, and the files of the last groups were never joined.

**Cause.** Every order began with a checkpoint, which added a file to each written group, and then joined four files of the first group that had four. With four groups or more, work was always due.

**Fix.** Joining calls for an order only if that pays, the groups take turns, and from format 13 one order serves them all. See [many tables](../many-tables.md).

**Test.** `steady_writes_to_many_groups_take_few_orders_and_leave_few_files` in `crates/graph/tests/graph/many_groups.rs`. In the review's script a replica now has 8 to 32 files of rows.

**Cost.** A few more small files wait for the next checkpoint.
