# A late chargeback was refused with false advice

**Status:** fixed

**Found by.** An independent review.

**How it showed.** It was told to give the `known_at` that it had given.

**Cause.** One message served for `time` and `known_at`.

**Fix.** It advises the clock as `known_at`, which is right for both. The limit stays, since it catches wrong units.

**Test.** `regressions/test_ways_of_removing.py`: `test_the_advice_for_a_removal_that_is_too_late_can_be_followed`.

**Cost.** None.
