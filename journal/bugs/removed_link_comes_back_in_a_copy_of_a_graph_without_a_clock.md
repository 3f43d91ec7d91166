# A removed link came back in a copy

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A link was removed before the graph had a clock. The copy had it again, and got the proof.

**Cause.** The removal was dated by the least time, which an export writes as a null, and an import reads as never.

**Fix.** No read has such an edge, so the export leaves it out. Its ends must still never go idle, so the export says so in `shoal_last_active`, as after an erasure.

**Test.** `regressions/test_removals_in_copies.py`: `test_a_link_that_was_removed_before_the_first_time_stays_removed`.

**Cost.** None. Exports that were already made cannot be told from sound ones.
