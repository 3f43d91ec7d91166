# An edge that was written to a relation without times changed earlier batches

**Status:** fixed

**Found by.** An independent review.

**How it showed.** With the clock at 100, a login was written, and the batch as of 50 gained it.

**Cause.** Such an edge had no `known_at`.

**Fix.** It gets one by the rule for rows without a time, and [its list is read in that order](../waiting.md#edges-without-times). It needs format 13, and a client of this release.

**Test.** `regressions/test_dating.py::test_a_written_edge_without_a_time_changes_no_earlier_batch`, and the third seeded test of `test_equivalent_writes.py`.

**Cost.** See [what waits for the clock](../waiting.md#cost).
