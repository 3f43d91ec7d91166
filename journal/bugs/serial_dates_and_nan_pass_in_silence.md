# Serial dates and NaN passed in silence

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A spreadsheet's 45352 became a plain integer, and the text `NaN` was stored in spite of `--fill-nulls`.

**Cause.** Both were stored as given.

**Fix.** The text `NaN` is a null, and `--fill-nulls` also replaces a NaN among floats. Serial dates in a CSV file are refused if the column's name has `date` or `day`. Under another name nothing tells them from a count of steps, so they get only a warning.

**Test.** `regressions/test_imports_that_would_change_data.py`: `test_a_spreadsheets_serial_dates_are_refused`, `test_nan_is_a_missing_value`.

**Cost.** A file with the text `NaN` needs `--fill-nulls nan` to keep it.
