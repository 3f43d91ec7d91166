# Rows in seconds leaked beside edges in milliseconds

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Every read of the past got each node's newest row.

**Cause.** The import did not compare its tables' times.

**Fix.** It refuses a table whose times all look like 1990 to 2100 in a coarser unit than another table's. An export is spared.

**Test.** `regressions/test_imports_that_would_change_data.py`: `test_tables_in_different_units_are_refused`.

**Cost.** None.
