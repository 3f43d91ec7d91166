# An ingest of one day's folder backdated its rows

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Rows in `accounts/day=9` held from day 2.

**Cause.** Only the folders below the given path were looked at.

**Fix.** The import and the ingest look at the path's own last folders too, and refuse. An ingest without `--time` takes a folder whose time the clock has passed, since its rows then get a later time.

**Test.** `regressions/test_ordinary_tables.py`: `test_the_rows_of_one_days_folder_are_not_dated_earlier`.

**Cost.** Such files need the column.
