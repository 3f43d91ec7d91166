# A feed that was idle at the export held back the copy's clock

**Status:** fixed

**Found by.** A tester.

**How it showed.** For a whole `idle_after`, records that were late or superseded in the original were not so in the copy.

**Cause.** Every feed of a copy began as active.

**Fix.** From format 14 it keeps the idleness that the export records.

**Test.** `regressions/test_proofs.py`: `test_a_feed_that_was_idle_holds_nothing_back_in_the_copy`.

**Cost.** If such a feed has woken since, start it on the copy first, or declare the feeds there again.
