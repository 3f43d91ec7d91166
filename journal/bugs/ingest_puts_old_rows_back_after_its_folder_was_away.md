# An ingest put old rows back after its folder was away

**Status:** fixed

**Found by.** A tester, in the fixes of the ingest.

**How it showed.** The copied files overwrote later writes.

**Cause.** Equal rows with another time of modification counted as new.

**Fix.** Under their old name they are the old file, as before. So a producer that sends the very same rows under the same name is not heard twice.

**Test.** `regressions/test_chosen_rows.py`.

**Cost.** None.
