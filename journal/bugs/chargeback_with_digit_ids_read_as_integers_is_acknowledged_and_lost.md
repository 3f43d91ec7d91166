# A chargeback whose ids were read as integers was lost

**Status:** fixed

**Found by.** An independent review.

**How it showed.** On a graph whose string ids are digits, `graph.write(remove=...)` with integers was acknowledged, and removed nothing.

**Cause.** The integers were taken for internal ids, without the check that new edges get.

**Fix.** Both go through one function, which refuses an integer that no string has.

**Test.** `regressions/test_ways_of_removing.py`: `test_digits_that_were_read_as_integers_are_refused`.

**Cost.** One look-up for a removal by integers on such a graph.
