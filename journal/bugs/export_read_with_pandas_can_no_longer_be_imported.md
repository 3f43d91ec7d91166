# An export that pandas had read could no longer be imported

**Status:** fixed

**Found by.** A tester.

**How it showed.** The export of a graph with integer times was read with `pandas.read_parquet`, and its import was refused.

**Cause.** An export's further columns of times have nulls, so pandas makes floats of them.

**Fix.** Those columns may hold floats, if each is a whole number that cannot have been rounded. Times from 2⁵³ on are still refused, and need `dtype_backend="pyarrow"`.

**Test.** `regressions/test_copies_of_waiting_records.py::test_an_export_that_pandas_has_read_is_still_whole`.

**Cost.** None.
