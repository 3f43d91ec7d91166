# A star took pandas' index for a feature

**Status:** fixed

**Found by.** An independent review, and then a tester.

**How it showed.** `*`, which is the default of `import_features`, matched `__index_level_0__`.

**Cause.** It matched every column.

**Fix.** It leaves out pandas' names for an unnamed index, in Parquet and in CSV, unless the graph already has such a column.

**Test.** `regressions/test_ordinary_tables.py`: `test_a_star_does_not_stand_for_the_index_of_a_frame`.

**Cost.** None.
