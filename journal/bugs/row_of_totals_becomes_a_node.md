# A last row `Total` became a node

**Status:** fixed

**Found by.** Our own trial of 126 forms of CSV.

**How it showed.** A CSV table of nodes with string ids gained a node.

**Cause.** It is a valid id.

**Fix.** A last row with such a label, and with no other word, is refused. Labels in other languages are not known.

**Test.** `regressions/test_ordinary_tables.py`: `test_a_row_of_totals_is_no_node`.

**Cost.** A real node of that name cannot be in the last row.
