# An ingest dated a new node's row by an edge of another type's node

**Status:** fixed

**Found by.** A tester, in the fixes of the ingest.

**How it showed.** The new account 5 existed, with the day's last row, from the time when merchant 5 was paid.

**Cause.** Rows were paired with both ends of the edges by id alone.

**Fix.** Only the ends of the rows' own type count.

**Test.** `regressions/test_chosen_rows.py`: `test_an_edge_brings_only_the_rows_of_its_ends_own_types`.

**Cost.** None.
