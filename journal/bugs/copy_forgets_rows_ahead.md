# The copy of an export refused a feed of rows that was ahead of the clock

**Status:** fixed

**Found by.** A tester of feeds and renewals.

**How it showed.** A feed of rows was ahead of a held clock. The copy refused its next write for `--max-jump`.

**Cause.** The export recorded only how far edges were ahead.

**Fix.** `export.json` also has `last_row_ahead`, from which the copy counts `--max-jump`. Counting from the last imported row instead would let one far row switch the limit off.
So if the original has an imported row that is later than every written one, the copy still counts from its edges, and refuses with the usual error.

**Test.** `regressions/test_copies_of_late_and_early_records.py`: `test_a_feed_of_rows_goes_on_ahead_of_the_clock`.

**Cost.** One optional field.
