# Columns of lists with other widths spilled into each other

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** A table whose lists had one and two values was stored in columns of two and one.

**Cause.** A write checked only the total width.

**Fix.** It checks each column's, as an import does.

**Test.** `regressions/test_written_tables.py`: `test_each_column_of_lists_must_have_its_own_width`.

**Cost.** None.
