# An old connection gave the width and type of a dropped group

**Status:** fixed

**Found by.** A tester.

**How it showed.** `dim` and `dtype` disagreed with the connection's own batches.

**Cause.** [Python's copy of the schema](old_connection_leaves_out_a_group.md).

**Fix.** The same.

**Test.** `regressions/test_changing_schema.py`.

**Cost.** None.
