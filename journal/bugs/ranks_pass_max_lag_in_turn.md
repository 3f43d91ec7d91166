# Under `in_step`, ranks passed `max_lag` in turn until all raised

**Status:** fixed

**Found by.** A tester who had not seen [the fix that caused it](in_step_hides_its_lag.md).

**How it showed.** Six ranks with different depths of prefetch read a healthy cluster with `max_lag`, and all raised `Unavailable`.

**Cause.** Only the batches that had passed the limit were fetched again. Another rank's passed it meanwhile, and so on until the attempts were used up.

**Fix.** Every batch that is past half of the limit is fetched again with the stale one.

**Test.** `python/tests/regressions/test_shares.py::test_ranks_whose_batches_pass_the_limit_in_turn_go_on`.

**Cost.** A few batches are fetched again that would have stayed within the limit.

**Review.** A tester who had not seen the fix reran its test, and ran five ranks under `in_step` with prefetch depths of 2 to 10, uneven steps and a `max_lag` of one
second. All made their 50 steps, and no batch's lag was over the limit.
