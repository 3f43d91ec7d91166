# Columns with a comma in their names were imported as zeros

**Status:** fixed

**Found by.** An independent review.

**How it showed.** With `fill_nulls=0`, a frame's column `age_(0, 30]` came back as zeros. So did the columns of `group="codes=mcc"`.

**Cause.** Python writes nulls for the columns that it thinks the import will not read. It split names at commas, and did not know `group`.

**Fix.** It keeps every column that an option may mean. A blanked column has a type that the import refuses, so another such mistake would be an error.

**Test.** `regressions/test_ordinary_tables.py`: `test_a_name_in_a_list_is_not_split_at_its_comma`.

**Cost.** None.
