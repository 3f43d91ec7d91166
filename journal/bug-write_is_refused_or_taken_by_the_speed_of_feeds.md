# The speed of feeds decides whether a write is refused

**Status:** open

**Found by.** A tester of [what waits for the clock](waiting.md).

**How it showed.** A write had an edge to a node at 10, and its row at 20. It was taken if another feed had created the node, and refused if not.

**Cause.** The catalog refuses an edge before the first row of a node that the same write creates.

**What is left.** From format 13 on, replicas could give the node zeros until its row. The refusal also catches wrong times, and the models that check the service expect it.

**Test.** `python/tests/known_bugs/3-times-and-feeds`, as an expected failure.
