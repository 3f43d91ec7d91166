# An export with a row that was older than its node could not be imported

**Status:** fixed

**Found by.** A tester of types and groups.

**How it showed.** A group had a row from before its node's creation, by `import_features` or from a slower feed. The export succeeded, and its import was refused.

**Cause.** The importer refused in a further table what a live graph accepts.

**Fix.** It accepts such rows, which hold from the node's creation. Moving their times in the export would have changed which one a read sees within the node's first `--row-step`.

**Test.** `python/tests/regressions/test_groups.py`: `test_rows_that_are_older_than_their_node_survive_an_export`. It fails without the fix.

**Cost.** None.
