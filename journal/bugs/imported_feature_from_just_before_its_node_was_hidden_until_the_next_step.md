# An imported feature from just before its node was hidden until the next step

**Status:** fixed

**Found by.** The model of time.

**How it showed.** The step was 7, and a node was created at 17. A row of `import_features` from 17 was read as of 18, but one from 16 gave zeros until 21. With both rows, so did the one from 17.

**Cause.** Only a row with exactly the time of the creation counted as its node's first.

**Fix.** From format 15 on, a node's oldest row is its first if it is no later than the creation. A read in that step thus gets the last row from before the step, or else the oldest, as after an import.

**What failed.** At first every row from the step counted, so that the read got the last one before the creation. The model read the manual that way. But an import does not, and `test_a_copy_places_early_rows_by_the_step_of_their_time` showed it.

A new seed of the model then showed that a copy took every old node to be created at its horizon, and so gave such a row sooner than its original.

A node that was created at or before the horizon therefore has no such first row, and the manual says so. No copy could know more.

**Ahead of the clock.** The first fix left out every node whose creation was after the clock, since a slower feed may yet create it sooner, and the row would then leak. That was too careful in two cases, which a replica now tells apart:
the row is no later than the clock, or the node was imported, so that nothing brings it forward. In the third case nobody can know yet, so the command waits for the clock to reach the row, and otherwise refuses.
Storing the row and deciding later was rejected: a node's first version cannot be replaced, and the rows of a hidden group have no waitlist.

The first fix also went by the clock at the end of the epoch, although a later write of the same epoch can still create the node sooner. It now goes by the clock before the epoch.

**Test.** `regressions/test_dating.py`: `test_a_node_begins_with_its_oldest_imported_features_if_those_are_older`, and the two after it. The model no longer imports rows for which the command would wait.

**Cost.** While a feed lags, the command reads its sorted rows once or twice more.
