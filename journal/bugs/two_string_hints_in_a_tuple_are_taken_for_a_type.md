# A tuple of two string hints is taken for a type and its ids

**Status:** fixed

**Found by.** A tester.

**How it showed.** On a graph with types, a write of exactly two records was refused if its `src_near` was a tuple.

**Cause.** Hints had a looser test for `(type, ids)` than other ids.

**Fix.** Both use `Schema.has_type`.

**Test.** `test_two_hints_in_a_tuple_are_not_a_type_and_its_ids` in `python/tests/regressions/test_written_tables.py`, which fails without the fix.

**Cost.** None.
