# A renewed graph dropped active nodes as idle

**Status:** fixed

**Found by.** An independent review.

**How it showed.** An account was deleted 139 days early.

**Cause.** The import inferred activity from the rows and edges that were left.

**Fix.** An export has `shoal_last_active`, which the import honors.

**Test.** `regressions/test_whole_copies.py`: `test_a_node_goes_idle_on_the_same_day_although_its_last_edge_is_gone`.

**Cost.** 8 bytes for each exported row. An ingest does not honor the column, and then warns and gives no proof.
