# `in_step` handed over a stale batch with a false lag

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** One rank was busy for 9 s between two steps. The other then got a batch that lacked a write of 7 s before, with a `lag` of 0.07 s, no warning, and
despite `max_lag=3`. The time that a transform took was left out too.

**Cause.** The lag was measured and checked before the transform, and before the wait for the other ranks.

**Fix.** A loop [keeps its batch's freshness](pyg_workers_hide_their_lag.md), and reports the lag after each of those waits. If any rank has a `max_lag`, the ranks
meet a second time, and those whose batch has passed it fetch it again, so that a failure still reaches all of them. A batch of some other iterator cannot be fetched
again, and only gets its true `lag`.

**Test.** `python/tests/regressions/test_shares.py::test_the_lag_counts_the_wait_for_another_rank`, and `test_the_lag_counts_the_time_that_a_transform_takes` in
`test_freshness.py`.

**Cost.** With `max_lag`, a second all-reduce in each step, and `Unavailable` if a transform alone takes longer than that limit. A batch that is fetched again is
transformed again. `loader.skipped` now counts a batch when it is handed over, and so only once.

**Review.** A tester who had not seen the fix ran six ranks with different depths of prefetch on a healthy cluster. They passed `max_lag` in turn, each while another
fetched again, until all raised `Unavailable`. Now every batch that is past half of the limit is fetched again with the stale one
(`test_ranks_whose_batches_pass_the_limit_in_turn_go_on`). A second tester only read that change and ran its test.
