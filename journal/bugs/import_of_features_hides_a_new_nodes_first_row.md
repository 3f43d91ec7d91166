# `import_features` hid a new node's first row until the next step

**Status:** fixed

**Found by.** A tester.

**How it showed.** A node was created at 55 with a row of that time, and the step was 10. An import gave that row as of 55, and `import_features` gave zeros until 60.

**Cause.** A backfilled row was never a node's first.

**Fix.** One that has the time of its node's creation is. It needs format 13.

**Test.** `regressions/test_dating.py::test_imported_features_give_a_new_node_its_first_row_at_once`.

**Cost.** None.
