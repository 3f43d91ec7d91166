# Two stray quotes swallowed the rows between them

**Status:** fixed

**Found by.** An independent review.

**How it showed.** 890 of 1,000 rows of a CSV file were left out in silence.

**Cause.** A field whose lines all look like rows was refused only in files with tabs.

**Fix.** It is refused with every delimiter, if over three quarters of its lines look like rows. Asking that of all lines would let one memo with a comma hide the loss. A line looks like a row if it has as many fields, no doubled quote, and a number where the record has one. So an address of two lines is still taken.

**Test.** `regressions/test_ordinary_tables.py`: `test_two_stray_quotes_do_not_swallow_rows`.

**Cost.** A valid field whose lines do look like rows is refused.
