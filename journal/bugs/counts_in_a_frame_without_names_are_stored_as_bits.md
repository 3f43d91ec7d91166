# Counts in a frame without names were stored as bits

**Status:** fixed

**Found by.** A tester, in the fixes of the ingest.

**How it showed.** A flag of 1 became 0.00195 in float8.

**Cause.** Such a frame passed by the conversion of tables.

**Fix.** For a type that is given as bits, every table goes through it.

**Test.** `regressions/test_chosen_rows.py`.

**Cost.** None.
