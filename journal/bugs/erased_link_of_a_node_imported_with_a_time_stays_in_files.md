# The erased link of a node that was imported with a time stays in the files

**Status:** open

**Found by.** An independent review.

**How it showed.** Two such accounts are erased. The lists of a relation without times still say which had used which device.

**Cause.** A replay as of a time before the node's creation must leave the link out without raising `Erased`, so it needs that time.

**Fix.** None yet. [All other links](erased_link_of_a_relation_without_times_stays_in_files.md) lose their handle. Keeping the time in the entry's hole was considered, but the time nearly always tells the node. Taking every blank to exist would make such replays raise.

**Test.** `test_erasures_still_open.py::test_no_list_keeps_the_link_of_a_node_that_was_imported_with_a_time`, which is expected to fail.

**Cost.** None.
