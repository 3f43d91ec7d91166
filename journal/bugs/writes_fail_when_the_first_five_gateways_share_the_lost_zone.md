# Writes failed when the first five gateways were in the lost zone

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Fifteen servers in three racks, one silent: a write with the default timeout failed.

**Cause.** Unanswered pings counted towards the limit of five copies, and each took 0.7 s.

**Fix.** Only real copies count. Each unanswered ping halves the wait for the next, down to 44 ms. Questions, which had the same limit, ping too once two copies are unanswered.

**Test.** `regressions/test_unreachable_servers.py`.

**Cost.** None.
