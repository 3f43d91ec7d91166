# A new node's first row was dropped if a faster feed had named that node

**Status:** fixed

**Found by.** A tester.

**How it showed.** The node existed from its first payment, but had zeros until the run's last.

**Cause.** The gateway left out a row with `keep_rows` if it found the node, even one that existed only from a later time.

**Fix.** From format 14 on the gateway sends the row, and the replica keeps it if the write turns out to create the node.

**Cost.** Such rows travel to the replicas even for old nodes, so a run of rows without times stores up to twice their bytes in its parts.

**Test.** `regressions/test_dating.py`: `test_an_ingest_dates_rows_by_its_own_edges_beside_a_faster_feed`.
