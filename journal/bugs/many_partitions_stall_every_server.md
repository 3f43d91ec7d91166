# Importing thousands of partitions stalled every server

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** Importing a tiny graph of 4,096 partitions made writes to another graph fail for 40 s.

**Cause.** For each replica that it opened, a server measured all of its replicas twice, on the threads that also run the catalog and answer calls. Four other
loops there grew with the square of the partitions: the sums of the claims, the search for stray folders, and two over the earlier checkpoints. And the opening
took every thread that stores writes.

**Fix.** `Budget::measure` runs on the disk's threads, and all callers that wait together share one measurement. The disk is measured there too. Claims keep
running sums, and the other loops use maps. At most 32 jobs on a graph's folders run at once, and a replica that waits for one has its memory claimed already.

**Test.** crates/server/tests/simulation/room.rs::replicas_that_are_opened_together_share_their_measurements_of_memory. Without the fix, opening 256 replicas
measures memory over 256 times.

**Cost.** A server opens or checks at most 32 replicas of a graph at a time.

**Review.** An independent review read the running sums, the shared measurement and the limit on jobs, and found no fault. It played the script again on a very busy machine: none of 390 writes failed, and the slowest took 0.3 s.
It tried no other variants.
