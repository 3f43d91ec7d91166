# Ids in JSON were refused as text or with a point

**Status:** fixed

**Found by.** An independent review.

**How it showed.** `"17"` and `17.0` stopped a feed, although CSV takes both.

**Cause.** JSON had its own reading of integers.

**Fix.** It hands the field's text to the function that CSV uses.

**Test.** `regressions/test_times_of_input.py::test_json_takes_the_integers_that_csv_does`.

**Cost.** None.
