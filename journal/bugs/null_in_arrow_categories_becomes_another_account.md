# A null among Arrow's categories became another account

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** A payment without a payee, from a pandas category that was saved as Parquet, was stored as an edge to a real account. Null features and the ids of reads went the same way.

**Cause.** pyarrow drops the nulls of a dictionary when it makes a NumPy array, and nulls were looked for only beside a NaN.

**Fix.** `_checks.array`, which every argument passes, looks for nulls in anything that has a dictionary, even within lists.

**Test.** `regressions/test_written_tables.py`: `test_a_null_among_categories_is_refused`.

**Cost.** Such a column is listed in Python once. That was not measured.
