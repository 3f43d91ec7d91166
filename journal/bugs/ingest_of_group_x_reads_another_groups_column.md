# An ingest of the group `x` read another group's column

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A coordinate called `x` was stored as an age.

**Cause.** A column with the group's name was preferred to the graph's own columns.

**Fix.** The graph's own columns come first, and a column of any of its groups is never taken for whole rows.

**Test.** `regressions/test_ordinary_tables.py`: `test_a_group_does_not_read_the_column_of_another`.

**Cost.** None.
