# An import changed float32 values in a group of integers

**Status:** fixed

**Found by.** An independent review.

**How it showed.** 123456792 was stored as 123456790.

**Cause.** The float was printed with its shortest digits, and that text was parsed.

**Fix.** `Casts::push` is now the one function that converts a number: for imports, files, lines and the tables of a write. No float passes through text.

**Test.** `regressions/test_ordinary_tables.py`: `test_whole_floats_keep_their_values_as_integers`, and `regressions/test_four_ways_in.py`.

**Cost.** The speed of conversion was not measured.
