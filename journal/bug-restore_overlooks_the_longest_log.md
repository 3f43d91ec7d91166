# A restore overlooked the longest log

**Status:** fixed

**How it showed.** In a cluster that had grown, it chose an old log, and the survivors deleted their whole ones.

**Cause.** Only the servers that the asked server knew of were surveyed, and after a disaster that may be its `--cluster` list alone.

**Fix.** The survey (`restore/conduct.rs`) asks the operator's list, and then every server that any answer names: contacts, saved rosters, and the roster and members in each log. A server that follows a restore keeps its log, under `lost-*` (`restore/change.rs`).

**Test.** python/tests/regressions/test_restore.py::test_the_longest_log_is_found_on_a_server_that_is_on_no_list, which named the old log before; and test_a_wrong_choice_can_be_made_again. test_disasters.py plays random disasters under writes. One run in 58 found a kept file changed, and could not be repeated. The likely cause was a leftover draft that a later process wrote through the same inode, so drafts are now copied, with a unit test. Unfinished copies of a peer's replica are no longer kept or compared.

**Cost.** The `lost-*` folders hold disk until an operator deletes them. Servers have a new request, and a restore refuses while a server of an earlier release answers.

**Review.** Not yet reviewed.
