# A removal missed a late edge that created its idle node anew

**Status:** fixed

**Found by.** Reading the fix for [late edges of idle feeds](reversal_is_lost_if_the_consumer_of_its_payment_was_away_for_30_seconds.md).

**How it showed.** With `--drop-idle`, a payment's feed was idle, its reversal was acknowledged, and then its nodes went idle. The late payment created them again, and stayed.

**Cause.** The removal waited in the partitions that its ends had. The new nodes were placed in others.

**Fix.** The partition that has an end's entry in the directory keeps the removal too. While a feed is behind the clock, its answer to a look-up says so, and whoever creates the node puts it in that partition.

Telling every partition of every removal would have been one line. But with 64 partitions each removal would take 64 times the memory, and need every partition to be up.

**Test.** `regressions/test_removals_in_copies.py`: `test_a_removal_takes_a_late_edge_that_creates_its_idle_node_anew`.

**Cost.** With feeds and `--drop-idle`, a waiting removal is kept up to twice as often. Such a node ignores its neighbors and `near=`. It needs format level 3.
