# String ids merged beside a table of integers

**Status:** fixed

**Found by.** An independent review.

**How it showed.** `250`, `250.0` and `250.00` in Parquet became one node.

**Cause.** A declared type of string counted only if every column declared it.

**Fix.** Declared strings decide, unless another column declares integers. Each string must then be a plain integer. `2.0` is the id 2 only in CSV.

**Test.** `regressions/test_ordinary_tables.py`: `test_declared_strings_never_merge`.

**Cost.** None.
