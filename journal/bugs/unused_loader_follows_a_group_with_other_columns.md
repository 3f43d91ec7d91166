# An unused loader followed a group with other columns

**Status:** fixed

**Found by.** A tester.

**How it showed.** A validation loader that was made beside the training loader gave the new columns.

**Cause.** It compared the groups only once it had handed over a batch.

**Fix.** It always compares.

**Test.** `regressions/test_changing_schema.py`.

**Cost.** None.
