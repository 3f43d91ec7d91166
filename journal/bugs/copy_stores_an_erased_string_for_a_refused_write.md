# A copy stores an erased string for a write that would create its node, and is refused

**Status:** open

**Found by.** Reading, during the fix of a related bug.

**How it showed.** After an export and an import, a write with `create_missing` names an erased customer, and is refused for its bookmark. The string is in the copy's files.

**Cause.** The copy does not know which strings were erased, and stores a new string before its write commits.

**Fix.** None yet. [Records that create nothing](renewed_graph_stores_an_erased_string_again.md) store none. The export would have to list the erased integers, and the import to put them in the table.

**Test.** `test_erasures_still_open.py::test_a_copy_stores_no_erased_string_for_a_write_that_is_refused`, which is expected to fail.

**Cost.** None.
