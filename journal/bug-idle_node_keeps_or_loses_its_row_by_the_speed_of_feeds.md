# The speed of feeds decides whether an idle node is dropped

**Status:** fixed

**Found by.** A tester.

**How it showed.** The window is 100. A node has a row at 0, and its next edge at 130. If the feeds keep pace, it is dropped, and the edge creates it again with zeros. If the edge's feed is ahead, the node stays and keeps its row.
No row in the window is lost, and no batch sees its future.

**Cause.** Whether a node is idle is judged by the clock at the commit. When the edge is committed at the clock 80, nobody can know whether a slower feed will yet name the node at 90.

**Fix.** The write is taken, and the node [begins again in its slot](gaps.md) if no slower feed fills the gap.

**Test.** `regressions/test_idle_gaps.py`. The seeded tests now name some nodes seldom enough for them to go idle.
