# A frame in seconds set the unit of other relations

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A file's milliseconds were rounded, and integers beside timestamps were taken.

**Cause.** Python passed `--time-unit s` after looking only at the tables in memory.

**Fix.** Python only marks such a column in its Parquet file. The importer, which sees all tables, chooses the unit.

**Test.** `regressions/test_ordinary_tables.py`: `test_a_frame_in_seconds_does_not_choose_the_unit_of_other_relations`.

**Cost.** None.
