# An imported feature from just before its node was hidden until the next step

**Status:** fixed in part

**Found by.** The model of time.

**How it showed.** The step was 7, and a node was created at 17. A row of `import_features` from 17 was read as of 18, but one from 16 gave zeros until 21. With both rows, so did the one from 17.

**Cause.** Only a row with exactly the time of the creation counted as its node's first.

**Fix.** From format 15 on, a node's oldest row is its first if it is no later than the creation. A read in that step thus gets the last row from before the step, or else the oldest, as after an import.

**What failed.** At first every row from the step counted, so that the read got the last one before the creation. The model read the manual that way. But an import does not, and `test_a_copy_places_early_rows_by_the_step_of_their_time` showed it.

A new seed of the model then showed that a copy took every old node to be created at its horizon, and so gave such a row sooner than its original.

**What is left.** A node that was created at or before the horizon therefore keeps the old rule. So does one whose creation is still after the clock, since a slower feed may yet create it sooner. It has zeros or an older row for the rest of that step, and never a later one.

**Test.** `regressions/test_dating.py`: `test_a_node_begins_with_its_oldest_imported_features_if_those_are_older`. The test after it is an expected failure for what is left.

**Cost.** None.
