# With four written groups, no step was sealed

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The clock passed step after step on an empty disk, and every old version stayed in the index.

**Cause.** Every order began with a checkpoint, which added a file to each written group, and then joined four files of the first group that had four. With four groups or more, work was always due. Sealing came only when no group had files to join.

**Fix.** Joining calls for an order only if that pays, the groups take turns, and from format 13 one order serves them all. See [many tables](../many-tables.md).

**Test.** `every_group_is_sealed_while_all_are_written` in `crates/graph/tests/graph/many_groups.rs`.

**Cost.** A few more small files wait for the next checkpoint.
