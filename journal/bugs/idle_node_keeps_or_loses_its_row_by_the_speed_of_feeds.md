# The speed of feeds decides whether an idle node is dropped

**Status:** open

**Found by.** A tester.

**How it showed.** The window is 100. A node has a row at 0, and its next edge at 130. If the feeds keep pace, it is dropped, and the edge creates it again with zeros. If the edge's feed is ahead, the node stays and keeps its row.
No row in the window is lost, and no batch sees its future.

**Cause.** Whether a node is idle is judged by the clock at the commit. When the edge is committed at the clock 80, nobody can know whether a slower feed will yet name the node at 90.

**What failed.** We had the node [begin again in its slot](../gaps.md) if no slower feed filled the gap. That lost the rows of active nodes, and was undone.

**Test.** `python/tests/known_bugs/3-times-and-feeds`, as an expected failure.
