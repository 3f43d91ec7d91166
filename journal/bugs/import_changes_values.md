# An import changed values without a word

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** A pandas null and a masked value became numbers, `1e400` became infinity, 2^53 + 1 lost its last digit, seconds were read as microseconds
after a file of dates, a time of day was cut off after a date, and `datetime64[10s]` was read as seconds.

**Cause.** Each passed through a conversion that changes values silently: NumPy's of a column, Arrow's guess of a type from the first element, the parse of text
to float64, or the choice of the time unit by the first file alone.

**Fix.** `python/shoal/_tables.py` chooses the conversion of each kind of column. Text is exact only if printing the parsed number gives its digits back, and
decimal columns are checked as text. The unit of the times is the finest of all files of edges, and an import refuses integers beside timestamps. Masked values
are refused in writes and reads too.

**Test.** `python/tests/regressions/test_input_values.py`: the tests from `test_a_null_in_a_dict_of_arrays_is_a_null` on. Without the fix they find the changed
values.

**Cost.** Text with over 15 digits is printed again to be checked.

**Review.** An independent review compared some twenty kinds of column with the old build. The fix refused exact numbers that are padded with zeros, as a `decimal(38, 18)` is. It
missed a list of masked rows, and a list of `datetime64` in units of ten seconds. All three are fixed, with cases in `test_input_values.py`.
