# An ingest read a group's own columns although the user had named another

**Status:** fixed

**Found by.** A tester.

**How it showed.** `--group risk=risk` read the column `score`, from which the group was made, if the input had both.

**Cause.** `--group risk` and `--group risk=risk` were parsed alike, and the first had been changed to prefer the group's own columns.

**Fix.** They are told apart, for files and for lines.

**Test.** `regressions/test_ambiguous_input.py::test_a_column_that_the_user_names_beats_the_groups_own`.

**Cost.** None.
