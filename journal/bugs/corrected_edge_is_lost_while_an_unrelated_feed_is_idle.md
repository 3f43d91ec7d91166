# A corrected edge was lost while another feed was idle

**Status:** fixed

**Found by.** A tester, in the first form of the fix.

**How it showed.** A payment was removed and written again with its own time. It never appeared.

**Cause.** Removals that were kept for an idle feed took every writer's late edges.

**Fix.** They take only those of a feed that is behind the clock, and that has not reached them.

**Test.** `regressions/test_removals_in_copies.py`: `test_removals_take_the_late_edges_of_a_feed_that_was_idle`.

**Cost.** None.
