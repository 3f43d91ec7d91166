# The copy of an export left out late rows that the original took

**Status:** fixed

**Found by.** A tester.

**How it showed.** A feed's rows ran 20 behind its edges. On the copy its next rows were superseded.

**Cause.** A row is judged by the latest `row_time` that its node was given. An export had only when each row became known.

**Fix.** An export has `shoal_row_time`. A comparison of all rows at the swap came first, missed versions and restores, and is gone. See [whole-exports.md](../whole-exports.md).

**Test.** `regressions/test_whole_copies.py`: `test_the_same_rows_are_superseded`.

**Cost.** 8 bytes for each exported row, and 24 bytes of a replica's memory for each late row within the retention time.
