# Records lost the low bits of an int64 beside a float

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** One `0.0` in a list of dicts rounded every 64-bit hash of that column.

**Cause.** NumPy made floats of the whole list before it was checked.

**Fix.** If that may have rounded anything, each value is converted by itself.

**Test.** `regressions/test_written_tables.py`: `test_a_large_integer_stays_exact_beside_another_type`.

**Cost.** None.
