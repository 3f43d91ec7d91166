# Two feeds in one epoch created a node after its own edge

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A read as of that edge's time raised `UnknownNode`, although the neighbor's batch had the edge.

**Cause.** The creation was moved back to the clock at the end of the epoch, which the slower feed's write had already moved past its own edge.

**Fix.** A node is created at the earliest time at which any write names it (`graph/src/replica/dating.rs`). Epochs play no part in that.

**Test.** `regressions/test_dating.py::test_feeds_that_write_at_once_create_a_node_at_its_first_edge`.

**Cost.** See [what waits for the clock](../waiting.md#cost).
