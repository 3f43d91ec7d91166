# A copy stores a slower feed's undated row twice, and its parent once

**Status:** fixed, by a change of rule

**Found by.** A tester.

**How it showed.** A slower feed ingested a new node's undated row into both graphs, and a faster one gave that node a later row. The copy ended with the older row, and the swap passed.

**Cause.** [The fix that stores such a row once](ingest_writes_a_new_nodes_row_again_over_another_feeds_later_one.md) takes no creation up to the import's latest time for the ingest's own. In a copy, that is the fastest feed's time at the export.

**At first.** None was tried. The doubt is needed only for nodes that the import had. The earlier fix stays, since without it both graphs lose the later row.

**Fix.** A graph with feeds takes no row without a time. Without feeds such a row holds from the last edge, whether or not its node is new. The ingest no longer asks which rows have created their nodes. [The decision](../ingest-by-rule.md) has the reasons.

**Test.** `regressions/test_undated_rows.py::test_a_graph_with_feeds_takes_none_of_a_run_that_has_undated_rows` and `test_a_row_holds_from_the_last_edge_and_a_new_node_begins_with_it`.

**Cost.** A new node has one more version.
