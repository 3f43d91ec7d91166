# A cache kept a row after a slower feed had created its node sooner

**Status:** fixed

**Found by.** A tester of [what waits for the clock](../waiting.md).

**How it showed.** At one epoch, a client with a cache and one without got different rows of a group that was added later.

**Cause.** The former first row got a later time, and so became the newest. Caches were told only of the nodes that got a row.

**Fix.** A creation that is brought forward counts as a change in every group.

**Test.** `regressions/test_dating.py::test_a_cache_learns_of_the_row_that_a_sooner_creation_makes_the_newest`.

**Cost.** None.
