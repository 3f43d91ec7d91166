# The speed of feeds decides whether an idle node is dropped

**Status:** open

**Found by.** A tester.

**How it showed.** The window is 100. A node has a row at 0, and its next edge at 130. If the feeds keep pace, it is dropped, and the edge creates it again with zeros. If the edge's feed is ahead, the node stays and keeps its row.
No row in the window is lost, and no batch sees its future.

**Cause.** Whether a node is idle is judged by the clock at the commit. When the edge is committed at the clock 80, nobody can know whether a slower feed will yet name the node at 90.

**What was weighed.** None of these was built.

| option | why not |
| --- | --- |
| Drop the node as the edge is committed. | If a slower feed does name it at 90, a row is lost that should have stayed. |
| Make the write wait until the clock has decided. | That is exact, and at a lag of seconds it is rare. But one thread may serve several feeds, and would then wait for itself until the others had gone idle, which makes their records late for good. |
| Let the node begin again once the clock has passed its gap. | This is the one to try. A replica would need every time at which a node is named ahead of the clock, and a second creation and first row in one slot, with the old ones kept for earlier epochs. |

Even the last covers only writes that may create the node. Without `create_missing` the edge is refused in one order, and has been acknowledged in the other.

**Test.** `python/tests/known_bugs/3-times-and-feeds`, as an expected failure. The seeded tests name each node within a third of a window, and so do not meet it.
