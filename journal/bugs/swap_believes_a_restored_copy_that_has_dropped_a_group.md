# A swap believed a restored copy that had dropped a group

**Status:** fixed

**Found by.** A tester.

**How it showed.** A renewed graph got a group of features, and was backed up. The group was dropped in a restore of that backup. A swap and a drop then passed without `--force`, and deleted the group's only rows.

**Cause.** A copy stopped being whole only if it dropped a group that had not been added. An export makes all its groups such, but a restore keeps when each was added.

**Fix.** A group that was added up to the restored epoch counts as one that came with the copy. A restored graph that dropped such a group before the upgrade is not noticed.

**Test.** `regressions/test_order_of_swaps.py::test_a_restored_graph_that_drops_an_added_group_is_no_whole_copy`.

**Cost.** The catalog decides so from format level 3 on.
