# A reversal was lost if its payment's feed was idle

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The payments' consumer was away for 35 s. The payment that it then wrote stayed, although its reversal had been acknowledged.

**Cause.** A removal was kept for slower feeds only until the clock passed it, and a late edge was compared by its raised time.

**Fix.** The catalog keeps a *floor*: the least time that all feeds have reached, the idle ones included (`catalog/src/clock/floor.rs`). Replicas keep a removal until the floor passes it, and it takes a late edge by that edge's own time. Exports and backups carry both. Making removals wait for an idle feed needs no state, but one stopped consumer would then stop all chargebacks at once. One case is left: with `--drop-idle`, if the node that lists the edge is dropped after the removal and the late edge creates it in another partition, the edge stays.

**Test.** `regressions/test_removals_in_copies.py`: `test_removals_take_the_late_edges_of_a_feed_that_was_idle`.

**Cost.** It needs format level 3. While a feed is idle, each removal takes about 200 bytes on each replica of its ends, or of all partitions if an end does not exist. Beyond a million, or 65,536 for each partition, removals wait.
