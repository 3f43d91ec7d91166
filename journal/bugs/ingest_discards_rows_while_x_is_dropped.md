# An ingest discarded its rows while `x` was dropped

**Status:** fixed

**Found by.** A tester.

**How it showed.** It reported its records as written, stored no value, and could not be run again once `x` was back.

**Cause.** Without an `x` and without `--group`, it wrote only ids.

**Fix.** If the type has ever had features, such a run refuses a row that has any column besides its id, its time and its hint.

**Test.** `regressions/test_ambiguous_input.py`: `test_rows_are_refused_while_their_group_is_dropped`.

**Cost.** A feed that only creates such nodes must leave other columns out.
