# The dtype of a group that was named as a type was ignored

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Codes that were asked for as int64 were rounded to float32.

**Cause.** A dict was taken to be by type as soon as one key was a type.

**Fix.** A key that may mean either is refused, with the nested form to use.

**Test.** `regressions/test_ordinary_tables.py`: `test_a_dtype_for_a_name_that_is_a_type_and_a_group_is_refused`.

**Cost.** None.
