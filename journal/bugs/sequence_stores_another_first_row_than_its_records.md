# A sequence stored another first row than its records did one by one

**Status:** fixed

**Found by.** An independent review.

**How it showed.** An edge created a node, and a row of its second group followed with the same time. In a sequence that row was seen at once, and one by one from the next row step.

**Cause.** Any row with the time of its node's creation counted as the first.

**Fix.** The gateway marks a row whose node an earlier record names, and such a row is never the first.

**Test.** `regressions/test_dating.py::test_a_row_that_follows_its_nodes_edge_in_a_sequence_is_not_its_first`.

**Cost.** None of its own.
