# The feature store gave its own lag for a group called `lag`

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Each batch had seconds in place of the rows.

**Cause.** The store's own fields were answered first.

**Fix.** The store refuses such a group, as the loaders do.

**Test.** `regressions/test_changing_schema.py`.

**Cost.** None.
