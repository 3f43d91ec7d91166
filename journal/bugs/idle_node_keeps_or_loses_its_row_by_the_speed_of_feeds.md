# The speed of feeds decides whether an idle node is dropped

**Status:** fixed

**Found by.** A tester.

**How it showed.** The window is 100. A node has a row at 0, and its next edge at 130. If the feeds keep pace, it is dropped, and the edge creates it again with zeros. If the edge's feed is ahead, the node stays and keeps its row.
No row in the window is lost, and no batch sees its future.

**Cause.** Whether a node is idle is judged by the clock at the commit. When the edge is committed at the clock 80, nobody can know whether a slower feed will yet name the node at 90.

**What failed.** We had the node [begin again in its slot](../gaps.md) if no slower feed filled the gap. That lost the rows of active nodes, and was undone.

**Fix.** From format 15 on, a write waits while one of its nodes is idle by the time that its feed had reached, and alive by the clock. See the [rules of time](../time-rules.md).

**Test.** `regressions/test_dating.py`: `test_a_write_waits_while_its_nodes_idleness_is_in_doubt` and `test_a_feed_that_leads_by_more_than_a_window_waits_to_create_a_node`. `test_time_model.py` plays feeds in random orders.

**Cost.** Such a write takes until the slower feed has caught up.
