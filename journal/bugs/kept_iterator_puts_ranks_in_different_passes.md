# One rank's kept iterator put the ranks in different passes

**Status:** fixed

**Found by.** A tester of the latest fixes.

**How it showed.** Two ranks left each loop after two steps without a collective. One kept its first iterator, and was late for the second loop. That loop had 26 distinct seeds
of 32, and nothing was raised.

**Cause.** By [a fix](two_looks_put_ranks_in_different_passes.md), all ranks begin a pass again if some have paused it and others have abandoned it. The first rank to do so
overwrote its word that it had paused, before the other had read it.

**Fix.** Each rank also tells how often it has begun the pass again for that reason. A rank that sees a higher count follows, and one that sees a lower count waits.

**Test.** `python/tests/regressions/test_shares.py::test_ranks_stay_in_one_pass_if_only_some_keep_their_iterators`.

**Cost.** None.

**Review.** The tester who found it wrote the fix, and nobody else has tried to break it. The fuzzer that had met the bug in 2 of 55 cases met it in none of 421.
A later tester fuzzed it, and found [a case that it gets wrong](set_epoch_hides_a_restart_from_a_rank.md).
