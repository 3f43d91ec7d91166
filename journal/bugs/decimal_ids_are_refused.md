# Decimal ids were refused

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A warehouse's `NUMBER(38,0)` could not be an id.

**Cause.** Only types of integer were taken.

**Fix.** A whole decimal is that integer, as an id, an edge id, a hint or a time.

**Test.** `regressions/test_ordinary_tables.py`: `test_whole_decimals_are_integers`.

**Cost.** None.
