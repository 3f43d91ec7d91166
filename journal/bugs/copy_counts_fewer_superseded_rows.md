# A copy counts fewer superseded rows than its original

**Status:** open

**Found by.** The seeded model of time.

**How it showed.** Two rows of a node waited for the clock with the same `known_at`, so the second hid the first. A slower feed then wrote a row that superseded the hidden one. `ack.superseded` was 1 in the original and 0 in its copy. No read differed.

**Cause.** An export has one row for each time, so the copy never had the hidden one.

**Fix.** None was tried. Either the export keeps such rows, and an import takes several of one time, or a replica stops counting a row that no read could have seen.

**Test.** `regressions/test_exports_and_ingests.py::test_a_copy_counts_a_waiting_row_that_another_hides` is an expected failure.

**Cost.** None.
