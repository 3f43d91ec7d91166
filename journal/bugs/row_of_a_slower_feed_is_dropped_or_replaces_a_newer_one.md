# A slower feed's row was dropped, or replaced a newer one

**Status:** fixed

**Found by.** An independent review.

**How it showed.** One feed wrote a node's row for the time 100, and another then for 50, which was not late. With `row_time` the second was left out. Without, it became the current row, and the acknowledgement said nothing.

**Cause.** A node's versions only grew at their end, although rows could be ahead of the clock.

**Fix.** A row that is ahead of the clock [waits for it](../waiting.md), and is stored in order of time. It needs format 13.

**Test.** `regressions/test_dating.py::test_a_slower_feeds_row_takes_its_place_before_a_newer_one`, and the first seeded test of `test_equivalent_writes.py`.

**Cost.** See [what waits for the clock](../waiting.md#cost).
