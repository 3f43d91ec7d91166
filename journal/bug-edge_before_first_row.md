# An edge to a node whose first row is ahead of the clock shows that row too early

**Status:** open

**Found by.** A tester of feeds.

**How it showed.** A fast feed created a node with `row_time=100`. A slower feed then gave it an edge at 20, which was acknowledged and was not late. A batch as of 30 had the row
of the time 100, and an import refused the graph's export, since that edge is before its node's first row. The same happens without feeds, if an import has a first row that is later than its last edge.

**Cause.** Only the write that creates a node is checked for edges before its first row. That was enough while every row moved the clock. Now a first row can be ahead of the clock,
and [only one without a `row_time` is moved back](feeds.md). A read as of a time before a neighbor's creation gets its first row.

**Fix.** None yet. There are two ways, and neither has been tried.

| option | what it would cost |
| --- | --- |
| Such a node is created at the clock, with zeros until its first row. | It would no longer be unknown before its `row_time`, and its row would show only from the next step of `--row-step`. |
| The edge is refused. | Each look-up would need the time of the node's creation. Whether a write with `create_missing` succeeds would depend on which feed is faster. |

**Test.** `python/tests/known_bugs/2-wrong-answers/edge_before_first_row.py`, which is expected to fail.
