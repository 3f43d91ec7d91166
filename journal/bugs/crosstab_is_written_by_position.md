# A crosstab was written by position

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** A frame with codes for labels lacked one of the graph's columns, and its counts went under other codes.

**Cause.** A frame without a string among its labels counted as one without names.

**Fix.** It has no names only if all its labels are integers, and none of the graph's columns is called by a number.

**Test.** `regressions/test_written_tables.py`: `test_labels_that_are_not_strings_are_names_too`.

**Cost.** None.
