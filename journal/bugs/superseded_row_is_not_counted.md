# A row that its own sequence superseded was not counted

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A node's older row followed its newer one in a sequence, with `row_known_at`. It was left out, and `ack.superseded` was 0.

**Cause.** The gateway asked no replica if the earliest `row_time` was not before the clock.

**Fix.** It asks whenever a write has `row_known_at`. [Rows without a time](left_out_rows_are_not_counted.md) were the other half.

**Test.** `regressions/test_dating.py::test_every_row_that_is_left_out_is_counted`.

**Cost.** Such a write waits for one more round.
