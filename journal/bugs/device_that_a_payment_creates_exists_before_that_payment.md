# A node that came with a payment existed before that payment

**Status:** fixed

**Found by.** An independent review.

**How it showed.** One write had a payment of day 100, and a login without a time from a new device. The device was created on day 10, which was the clock.

**Cause.** The gateway gave no time to the zeros of a node whose edges had none.

**Fix.** The node gets the date of its edge, which is that of the write's last edge with a time.

**Test.** `regressions/test_dating.py::test_a_written_edge_without_a_time_changes_no_earlier_batch`.

**Cost.** None of its own.
