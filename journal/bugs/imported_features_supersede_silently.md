# Imported features superseded rows without a count

**Status:** fixed

**Found by.** A tester of types and groups.

**How it showed.** `import_features` gave a node a row that was later than the clock. Writes to that node were left out, as they should be, but `ack.superseded` was 0.

**Cause.** The gateway asks the replicas for the count only if some row can be later than the write. It knew of the clock, the feeds and the graph's import, but not of a group's.

**Fix.** It asks whenever the write has rows of a group that was imported with `import_features`.

**Test.** `python/tests/regressions/test_groups.py`: `test_a_row_that_an_imported_one_supersedes_is_counted`. It fails without the fix.

**Cost.** Such a write waits until a replica has applied it, as writes do in a graph with feeds.
