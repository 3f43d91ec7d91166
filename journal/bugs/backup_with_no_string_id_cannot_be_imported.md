# The backup of a graph whose string ids had all gone could not be imported

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The printed command failed.

**Cause.** The table of strings could be empty only if the graph was.

**Fix.** It may always be empty.

**Test.** `regressions/test_whole_copies.py`: `test_a_graph_whose_string_ids_have_all_gone_is_copied`.

**Cost.** None.
