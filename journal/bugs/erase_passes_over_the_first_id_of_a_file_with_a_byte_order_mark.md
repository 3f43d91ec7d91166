# `shoal erase -` passed over ids after a byte order mark or before a space

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Two of four customers in a spreadsheet's list stayed, and the command ended with 0.

**Cause.** It took each line as it was, although an import drops both.

**Fix.** It drops the mark. It also drops the spaces around a string, unless the graph has the string with them.

**Test.** `test_erasures.py::test_the_command_reads_a_list_as_a_spreadsheet_saves_it`.

**Cost.** None.
