# A write stored nulls as NaN, and masked values as they lay

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** `graph.write` stored the nulls of a Polars frame as NaN. In a list of masked rows, it stored the values under the mask.

**Cause.** NumPy converts both without a word, and only a masked array as a whole was looked at.

**Fix.** `_checks.array` refuses masked values in a list, and a NaN that was a null in Arrow, Polars or pandas. A NaN that was given as one is still stored, except [in pandas](values_that_changed_in_silence.md).

**Test.** `python/tests/regressions/test_input_values.py::test_a_write_turns_no_null_into_nan`.

**Cost.** A frame or a list is searched for NaN, and if it has any it is read once more, value by value.

**Review.** A tester who had not seen the fix tried twenty kinds of container, and found that nulls were still stored from an Arrow table or batch, from a Polars struct,
and from a list of Arrow, Polars or pandas columns. The tester mended that, and the test now has four such cases. A second tester tried over thirty containers, and none
let a null through or took a NaN for one. A nested list of a million numbers with a NaN now takes 0.6 s to check.
