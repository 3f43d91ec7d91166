# An ingest wrote a new node's undated row again, over another feed's later one

**Status:** fixed, by a change of rule

**Found by.** A tester.

**How it showed.** The row was stored at its node's first edge, and again at the run's last edge. It so replaced a row that another feed had given the node in between.

**Cause.** An ingest cannot know which of its nodes are new. So it brings each undated row along with the node's first edge, and sends it again at the end.

**At first.** Before it sends such a row again, the ingest reads when its node was created, and with which row. If that is its own, it marks the row as `unless_created_at` that time. From format 14 on, the replicas then leave it out, or let it wait for the case that a slower feed creates the node sooner, exactly as in one write.

| option | why, or why not |
| --- | --- |
| Ask the graph, and do not send the row again. | A slower feed may yet create the node sooner. The first copy is then left out too, and the row is lost. |
| Send it with the first edge's time as its `row_time`. | It would still replace another feed's undated row, and would lose to a dated one if a slower feed created the node. |
| Give the first copy both times. | A day's rows would all be ahead of the clock until the run ended, which only 256 MiB may be. |
| Let the replicas compare only the times. | If another writer had created the node at the same time, as is common when times are days, both copies would be left out. |
| **Ask the graph, and let the replicas decide.** | It also holds if an earlier run sent the first copy. |

The first four were rejected on paper. At first any creation from the edge's time on counted as the ingest's own, if the rows were equal. A tester then lost a row that set a node back to its first one. Now the times must be equal too, and later than the import, and zeros never count: `create_missing` gives a node those too, so counting them lost a row that cleared a flag.

**Fix.** A graph with feeds takes no row without a time. Without feeds such a row holds from the last edge, whether or not its node is new. The ingest no longer asks which rows have created their nodes. [The decision](../ingest-by-rule.md) has the reasons.

**Test.** `regressions/test_undated_rows.py::test_a_graph_with_feeds_takes_none_of_a_run_that_has_undated_rows` and `test_a_row_holds_from_the_last_edge_and_a_new_node_begins_with_it`.

**Cost.** A new node has one more version.
