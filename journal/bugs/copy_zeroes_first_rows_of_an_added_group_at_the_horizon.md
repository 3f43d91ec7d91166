# A copy had zeros for first rows from the horizon's step

**Status:** fixed

**Found by.** A tester.

**How it showed.** A node of a type without imported features was created just before the horizon, by a row of an added group. The copy had zeros for it until the end of that row step.

**Cause.** An export gives no time to a creation before its horizon, so the import took the group's first row for a later one.

**Fix.** A row that an export marks as its node's first holds from that node's creation. This also mends earlier exports.

**Test.** `regressions/test_proofs.py`: `test_a_first_row_from_the_horizons_step_holds_in_the_copy`.

**Cost.** None.
