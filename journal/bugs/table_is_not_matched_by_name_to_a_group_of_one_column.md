# A table was not matched by name to a group of one column

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** The imported table of `id` and `x` was refused by a write, and one of `id` and `score` was stored as two features.

**Cause.** Nothing was looked for in a group whose values have no names.

**Fix.** Such a group takes the column of its own name. Without that column, a table's columns still give its values in order, as a list after `--features` does, because graphs of earlier releases have no names and their writers pass frames. A table with a column of ids is no such list, and is refused.

**Test.** `regressions/test_written_tables.py`: `test_a_group_without_names_is_the_column_of_its_own_name`.

**Cost.** None.
