# `num_edges` counted sealed edges that had left the window

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Now and then, right after a write that moved the window.

**Cause.** A report made the counts exact and then read them. An epoch that was applied in between left an estimate.

**Fix.** The report counts the sealed lists exactly, at the horizon of the epoch that is asked for. If they have been sealed anew since, the count is tried again at a later one.

**Test.** `regressions/test_counts.py::test_a_count_has_its_own_write_and_no_sealed_edge_that_this_made_expire`.

**Cost.** A count may read a few pages.
