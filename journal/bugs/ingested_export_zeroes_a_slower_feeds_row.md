# In an ingested export, a node's zeros replaced a slower feed's row

**Status:** fixed

**Found by.** A tester.

**How it showed.** A fast feed's edge had created a node ahead of the clock. In the copy, the slower feed's row for it was replaced by zeros.

**Cause.** The ingest ignored `shoal_waits` and `shoal_time_if_older`, and wrote the zeros as an ordinary row.

**Fix.** A first row that an earlier creation would leave out is written with `keep_rows`. No write can give a row another time for that case, so such a row keeps its own, and the copy gets no proof.

**Test.** `regressions/test_ingested_copies.py`: `test_a_slower_feeds_row_replaces_the_zeros_of_a_node_that_is_ahead`.

**Cost.** None.
