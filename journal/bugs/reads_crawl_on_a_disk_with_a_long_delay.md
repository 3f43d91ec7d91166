# Readers crawled on a disk that takes over 5 ms for any read

**Status:** fixed

**Found by.** An independent review of earlier fixes.

**How it showed.** In an independent review, a server that was short of memory had a disk that took 8 ms for any number of reads at once, as one behind a network may. Four readers of 400 rows each waited 2.9 s, where it had been 18 ms.

**Cause.** To [share a slow disk](batch_fails_on_a_slow_disk_while_memory_is_short.md), readers submitted fewer reads at a time whenever they had waited 5 ms. On this disk that never helped, so they ended at one read at a time.

**Fix.** If even the smallest waves of reads are late, they are given longer, but never over three times what the latest one took. And a few stragglers do not make a wave late. After the first seconds the same readers wait about 35 ms.

**Test.** `crates/graph/src/machine/direct.rs::waves_stay_small_only_on_a_disk_that_serves_small_ones_sooner`, in which the waves stayed at one read.

**Cost.** On a disk that is crowded even by the smallest waves, the queue may be three times as long. With a quota of 3,000 reads a second, batches took as long as before.

**Review.** An independent review read the change, and tried no slow disk. The patience decides only the size of later waves, and every read is still waited for, so no answer can change.
