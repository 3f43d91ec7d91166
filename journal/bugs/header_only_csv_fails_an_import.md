# A file with only a header failed an import

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** An empty first file made an import with dates fail.

**Cause.** A CSV column without values counted as integers, and the first file decided the type of the times.

**Fix.** Such a column has the type `Null`, and only files with values decide.

**Test.** `python/tests/regressions/test_input_values.py`: `test_a_file_without_rows_has_no_say_in_the_type_of_the_times`. Without the fix the import is
refused.

**Cost.** None.

**Review.** An independent review tried header-only files of nodes, with string ids, without a line end and as the only file, and columns without any value. It found nothing. A file of no bytes has no header, and is refused as before.
