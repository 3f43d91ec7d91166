# A copy counts fewer superseded rows than its original

**Status:** fixed

**Found by.** The seeded model of time.

**How it showed.** Two rows of a node waited for the clock with the same `known_at`, so the second hid the first. A slower feed then wrote a row that superseded the hidden one. `ack.superseded` was 1 in the original and 0 in its copy. No read differed.

**Cause.** An export has one row for each time, so the copy never had the hidden one.

**Fix.** From format level 3 on, a replica does not count a waiting row that another of the same time hides. Keeping such rows in the export would have changed its format, for rows that no read sees.

**Test.** `regressions/test_exports_and_ingests.py::test_neither_a_graph_nor_its_copy_counts_a_waiting_row_that_another_hides`, and the model of time.

**Cost.** A part has one more field.
