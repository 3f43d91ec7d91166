# A removal in the year 9999 was imported

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Links with 9999-12-31 in `shoal_removed_at` were missing from the live graph.

**Cause.** That column was not checked against `--max-future`.

**Fix.** The task that reads the edges checks it.

**Test.** `regressions/test_imports_that_would_change_data.py`: `test_a_removal_in_the_future_is_refused`.

**Cost.** None.
