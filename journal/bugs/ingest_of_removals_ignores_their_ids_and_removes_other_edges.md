# An ingest of removals ignored their ids

**Status:** fixed

**Found by.** An independent review.

**How it showed.** `shoal ingest --remove --edge-id txn` of a file, on a graph without ids, removed every payment of the pair.

**Cause.** Only the reader of lines checked `--edge-id` against the graph, and sorting files dropped the ids.

**Fix.** `Target::complete` makes the check, before files and lines part ways.

**Test.** `regressions/test_ways_of_removing.py`: `test_an_ingest_ignores_no_field_that_may_name_an_edge`.

**Cost.** None.
