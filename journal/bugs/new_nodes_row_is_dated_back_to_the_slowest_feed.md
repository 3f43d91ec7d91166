# A new node's row was dated back to the slowest feed

**Status:** fixed

**Found by.** An independent review.

**How it showed.** An account that was opened on day 100 had its features as of day 5, and was drawn as a negative then.

**Cause.** To leave room for a slower feed's edges, the first row was moved back to the clock.

**Fix.** The row keeps its time. The node's creation [waits for the clock](../waiting.md), and a slower feed's record brings it forward, with zeros until the row.

**Test.** `regressions/test_dating.py::test_a_new_nodes_row_is_never_moved_back`.

**Cost.** See [what waits for the clock](../waiting.md#cost).
