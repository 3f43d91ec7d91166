# A copy stores an erased string for a write that would create its node, and is refused

**Status:** open

**Found by.** Reading, during the fix of a related bug.

**How it showed.** After an export and an import, a write with `create_missing` names an erased customer, and is refused for its bookmark. The string is in the copy's files.

**Cause.** The copy does not know which strings were erased, and stores a new string before its write commits.

**Fix.** None yet. [Records that create nothing](renewed_graph_stores_an_erased_string_again.md) store none. Three ways were worked out, and none was built:

| option | why not |
| --- | --- |
| In such a copy, treat every new string as erased, and store it only once the catalog would commit its write | Every write with a new node would be sent twice and change the catalog's layout, for as long as the graph lives. |
| Erase the strings of a refused write afterwards | That is an erasure, so one refused write would spoil every replay by weight, and the proof of a swap. |
| The export lists the erased integers, and the import erases them in the table | It would work, and is left to try. But each is a hash of an erased person's id, which every later export and copy would then carry. Today a renewal sheds them. |

**Test.** `test_erasures_still_open.py::test_a_copy_stores_no_erased_string_for_a_write_that_is_refused`, which is expected to fail.

**Cost.** None.
