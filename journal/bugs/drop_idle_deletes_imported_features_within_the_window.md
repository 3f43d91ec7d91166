# `--drop-idle` deleted a node whose imported features were in the window

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A node had a row of day 95 from `import_features`, and was dropped when the horizon reached day 10.

**Cause.** A backfill's rows counted as no activity.

**Fix.** They count, both at the node's partition and in the directory.

**Test.** `regressions/test_dating.py::test_imported_features_keep_their_node_from_going_idle`.

**Cost.** With `--drop-idle`, a backfill also sends each id and time to the directory.
