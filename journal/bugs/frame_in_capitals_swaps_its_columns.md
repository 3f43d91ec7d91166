# A written frame in capitals swapped its columns

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Its values were acknowledged, and stored under each other's names.

**Cause.** `graph.write` had its own matching, which knew only exact names in `.columns`.

**Fix.** `_columns.py` finds the names of any kind of table, and matches them with the import's code.

**Test.** `regressions/test_ordinary_tables.py`: `test_a_write_matches_any_table_by_name`.

**Cost.** None.
