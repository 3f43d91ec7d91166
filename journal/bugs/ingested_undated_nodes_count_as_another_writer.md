# The undated nodes of an ingested export counted as another writer's records

**Status:** fixed

**Found by.** A tester.

**How it showed.** A killed ingest of an export was refused for good if a feed had been ahead, or went on and left the copy without its horizon. And a whole copy could not be swapped in once both graphs had been given an undated row.

**Cause.** A write that has only undated rows sets the bookmark of the times that the graph has given. The next run took that for the sign of another writer, and the proof overwrote it only if the export had one.

**Fix.** The ingest counts that bookmark as its own, and the proof clears it if the export has none.

**Test.** `regressions/test_ingested_copies.py`: `test_a_killed_ingest_of_undated_nodes_gives_the_feeds_and_the_horizon` and `test_a_copy_with_undated_nodes_keeps_the_proof_after_an_undated_row`.

**Cost.** None.
