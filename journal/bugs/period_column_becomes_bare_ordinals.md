# A column of periods became bare ordinals

**Status:** fixed

**Found by.** An independent review.

**How it showed.** February 2024 was stored as the time 649.

**Cause.** Parquet stores a period as an integer, and only its metadata says more.

**Fix.** The importer reads that metadata and refuses the column, in frames and files alike. Neither end of a period is plainly the time that is meant.

**Test.** `regressions/test_ordinary_tables.py`: `test_periods_are_not_taken_for_their_ordinals`.

**Cost.** None.
