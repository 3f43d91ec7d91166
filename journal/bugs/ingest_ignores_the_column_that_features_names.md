# An ingest ignored the column that `--features` named

**Status:** fixed

**Found by.** A tester, in the fixes of the ingest.

**How it showed.** Raw columns were stored in place of the list `x`.

**Cause.** A fix had made the graph's own columns win whatever was asked for.

**Fix.** That part is undone. Another group's column is still not taken for a whole row.

**Test.** `regressions/test_chosen_rows.py`.

**Cost.** None.
