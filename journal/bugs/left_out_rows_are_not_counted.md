# A row without a time was left out, and not counted

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A write had one row with `row_time` and one without, whose node had an imported row after the clock. That one was left out, and `ack.superseded` was 0.

**Cause.** The gateway asks the replicas only if a row may be superseded, and it looked only at the times that were given.

**Fix.** It also looks at the earliest time that the others can get (`server/src/gateway/superseded.rs`).

**Test.** `regressions/test_dating.py::test_every_row_that_is_left_out_is_counted`.

**Cost.** Such a write waits for one more round.
