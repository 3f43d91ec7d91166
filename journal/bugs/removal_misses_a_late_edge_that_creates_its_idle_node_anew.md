# A removal misses a late edge that creates its idle node anew

**Status:** open

**Found by.** Reading the fix for [late edges of idle feeds](reversal_is_lost_if_the_consumer_of_its_payment_was_away_for_30_seconds.md).

**How it showed.** With `--drop-idle`, a payment's feed is idle, its reversal is acknowledged, and then its nodes go idle. The late payment creates them again, and stays.

**Cause.** The removal waits in the partitions that its ends had. The new nodes may be placed in others.

**Fix.** None was tried. With `--drop-idle`, every partition could keep each waiting removal, as it does those whose ends are missing.

**Test.** `regressions/test_removals_in_copies.py`: `test_a_removal_takes_a_late_edge_that_creates_its_idle_node_anew`, a strict xfail.

**Cost.** None.
