# An imported feature from just before its node was hidden until the next step

**Status:** fixed in part

**Found by.** The model of time.

**How it showed.** The step was 7, and a node was created at 17. A row of `import_features` from 17 was read as of 18, but one from 16 gave zeros until 21. With both rows, so did the one from 17.

**Cause.** Only a row with exactly the time of the creation counted as its node's first.

**Fix.** From format 15 on, so does any earlier row from the same step.

**What is left.** A node whose creation is still after the clock keeps the old rule, since a slower feed may yet create it sooner. It has zeros or an older row for the rest of that step, and never a later one.

**Test.** `regressions/test_dating.py`: `test_imported_features_from_just_before_a_node_was_created_hold_at_once`.

**Cost.** None.
