# Rows on standard input that lacked the field named by `--time` got the clock's time

**Status:** fixed

**Found by.** A tester of the latest fixes.

**How it showed.** With `--time timestamp` and rows whose field was `ts`, the ingest succeeded, and a read as of an earlier time saw the rows.

**Cause.** A row needs no time.

**Fix.** If `--time` names another field, every line must have it. A null gives a row the clock's time.

**Test.** `python/tests/regressions/test_input_values.py::test_an_ingest_of_lines_reads_the_fields_that_it_is_told_to`.

**Cost.** None.

**Review.** A tester who had not seen the fix tried a null time in a row and in an edge, a line with only the usual field, a blank line, `--time time` and a graph without
times. Each was taken or clearly refused, as the fix intends.
