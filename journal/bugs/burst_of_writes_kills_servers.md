# A burst of ordinary writes killed small servers

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** 96 writers sent writes of 1 MiB to servers of 500 MiB, and the kernel killed all three.

**Cause.** A gateway counted only the bytes on the wire, and each write grows many times over. Feature rows counted as free memory, but left only at the next half-second tick.

**Fix.** Every step is promised its memory first, and rows are evicted before the step begins. A gateway with little memory takes fewer writes at a time. See [the budget](../budget.md).

**Test.** `python/tests/regressions/test_budget.py::test_a_crowd_of_writers_is_held_back[small]`. Without the fix the servers pass their limit.

**Cost.** A small server refuses a crowd as overloaded sooner.

**Review.** An independent review could not kill a server with a crowd. But it found that a small write which was stored and not applied, as a repeat or a refused one is, kept its room for a minute. A replay of 6,000 such writes shut out all others on servers of 500 MiB. Their room is now released (`test_small_writes_that_are_stored_and_not_applied_keep_no_room`).
