# A frozen sender stopped the large writes of the whole cluster

**Status:** fixed

**Found by.** An independent review of earlier fixes.

**How it showed.** In an independent review, two senders froze after they had given the length of a large write. For 18 s no server of 500 MiB took another writer's 8 MB, and the status blamed the memory.

**Cause.** [Turns](large_writes_stay_in_doubt.md) are given before a write's body is read, and each frozen write kept its turn for ten seconds.

**Fix.** A write keeps its turn only while 4 MiB of it arrive in each half second. A slower one goes on without a turn.

**Test.** `python/tests/regressions/test_large_writes.py::test_frozen_senders_do_not_hold_up_the_large_writes_of_others`, in which no write committed in a minute.
The test there of a write that waits had used a frozen sender to hold the turn, and now uses a steady one.

**Cost.** Large writes that arrive at under 8 MiB a second may take each other's memory, as they did before there were turns.

**Review.** An independent review saw a write of 12 MB commit whole although it arrived at 2 MiB a second. It found that the changed test was less strict in one way: it had come to accept `WriteInDoubt` from the write that waited.
It demands `Unavailable` again, which that write got eight times of eight. Otherwise the test is as strict, since a steady sender holds the turn as the frozen one did.
