# During an upgrade from format 11, one epoch and seed give two batches

**Status:** fixed

**Found by.** An independent review.

**How it showed.** For a neighbor that has an edge before its first row, new servers give zeros, and old ones that row.

**Cause.** Servers of format 11 ignore the request for zeros.

**Fix.** While the cluster uses format 11, the client asks when each node was created, and puts in the zeros itself. Leaving the request out until `shoal upgrade` would have made all servers give the row from the future.

**Test.** `test_old_replays.py::test_servers_of_format_11_give_no_row_from_before_its_node_existed`.

**Cost.** Until `shoal upgrade`, a batch as of a time has one more round for each group of features.
