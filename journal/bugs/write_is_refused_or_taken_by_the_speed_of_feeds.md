# The speed of feeds decides whether a write is refused

**Status:** fixed

**Found by.** A tester of [what waits for the clock](../waiting.md).

**How it showed.** A write had an edge to a node at 10, and its row at 20. It was taken if another feed had created the node, and refused if not.

**Cause.** The catalog refuses an edge before the first row of a node that the same write creates.

**Fix.** From format 14 on, a graph with feeds takes such a write, and the node has zeros until its row. Without feeds no race decides it, and the refusal still catches wrong times.

An edge without `create_missing` is still refused if the feed that creates its node has not done so yet. The writer has asked for that check.

**Test.** `regressions/test_dating.py`: `test_a_feeds_edge_may_precede_its_row_whichever_feed_creates_the_node`.
