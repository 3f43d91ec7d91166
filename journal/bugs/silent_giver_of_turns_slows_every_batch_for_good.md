# A giver of turns that hung slowed every batch with a short timeout

**Status:** fixed

**Found by.** A tester, before [one giver](../turns.md#one-giver) was released.

**How it showed.** While the first server was paused, each large batch with a timeout of 1.5 s took 436 ms, where it had taken 31.

**Cause.** The batch went without a turn after a quarter of its timeout, and would have asked the next server only after half a second. It then forgot who had been silent.

**Fix.** The next server is asked after an eighth of the timeout at most, and a batch that leaves passes over those that did not answer. A server that answers no reads either is passed over for a minute.

**Test.** `net/ticket.rs::a_silent_giver_is_not_asked_by_the_next_batch`.

**Cost.** After a fault of a giver that holds no replica, clients may use two queues for a minute.
