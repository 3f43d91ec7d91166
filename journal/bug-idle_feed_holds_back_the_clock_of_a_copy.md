# A feed that was idle at the export holds back the copy's clock

**Status:** open

**Found by.** A tester.

**How it showed.** For a whole `idle_after`, records that were late or superseded in the original were not so in the copy.

**Cause.** Every feed of a copy begins as active.

**Fix.** None. Keeping the idleness that the export records was built and undone, since it brings back [a worse bug](bug-renewal_makes_a_declared_feed_late_that_was_idle_at_the_export.md): a feed that has woken during the import is made late, and can lose rows.
The export cannot tell the two cases apart. In a renewal, the copy could ask its parent at its first write whether the feed has written since. That has not been tried.

**Test.** `regressions/test_proofs.py`: `test_a_feed_that_was_idle_holds_nothing_back_in_the_copy` is an expected failure.

**Cost.** None.
