# A graph's first edge deleted the rows that were written before it

**Status:** fixed

**Found by.** A tester.

**How it showed.** A graph with `--drop-idle` had no edge yet, and its accounts were written without `row_time`. The first payment dropped all that it did not name.

**Cause.** Such rows got the clock, which is the least time until there is one.

**Fix.** The catalog refuses them, and asks for a `row_time`. It needs format 13.

**Test.** `regressions/test_dating.py::test_rows_that_the_first_edge_would_make_idle_are_refused`.

**Cost.** Such a writer must give a time.
