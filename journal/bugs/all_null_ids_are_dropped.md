# Rows whose ids were all null were dropped

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** With string ids, a file whose `dst` was null in every row was imported or ingested as if it had no rows.

**Cause.** A column of Arrow's type `Null` has no bitmap of nulls, and `first_null` looked only at the bitmap.

**Fix.** It looks at the logical nulls.

**Test.** `python/tests/regressions/test_input_values.py`: `test_a_column_of_nothing_but_null_ids_is_refused`. Without the fix the import succeeds.

**Cost.** None.

**Review.** An independent review tried CSV columns of edge ids and of times without any value. Each was refused, with its row.
