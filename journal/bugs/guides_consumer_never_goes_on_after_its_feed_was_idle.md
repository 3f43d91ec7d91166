# A consumer never went on after its feed was idle

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The other feed took the clock over a week further, and `--max-late` then refused every write.

**Cause.** Lateness was counted from the clock, also for a feed that went on in order.

**Fix.** For a feed it counts from the time that the feed had reached or, before its first write, from the floor.

**Test.** `regressions/test_removals_in_copies.py`: `test_a_feed_that_was_idle_goes_on_however_far_the_clock_has_gone`.

**Cost.** It needs format level 3.
