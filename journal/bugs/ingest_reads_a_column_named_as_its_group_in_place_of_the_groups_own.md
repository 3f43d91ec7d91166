# An ingest read a column that had its group's name in place of the group's own

**Status:** fixed

**Found by.** A tester.

**How it showed.** With `--group risk`, an unrelated column `risk` was stored in place of `score`. The same went for `edge_attr`, and for `x` in JSON.

**Cause.** The graph's own columns were preferred only for `x` in files.

**Fix.** Files and lines prefer them for every group and for attributes (`Role::prefers_own`).

**What failed.** The first fix also overruled an explicit `--edge-attr edge_attr`. A tester found that (`test_a_column_that_the_user_names_is_read`).

**Test.** `regressions/test_ambiguous_input.py`: `test_the_graphs_columns_beat_one_that_is_named_as_their_group`.

**Cost.** None.
