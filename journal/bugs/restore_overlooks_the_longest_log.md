# A restore overlooked the longest log

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** In a cluster that had grown, it chose an old log, and the survivors deleted their whole ones.

**Cause.** Only the servers that the asked server knew of were surveyed, and after a disaster that may be its `--cluster` list alone.

**Fix.** The survey (`restore/conduct.rs`) asks the operator's list, and then every server that any answer names: contacts, saved rosters, and the roster and members in each log. A server that follows a restore keeps its log, under `lost-*` (`restore/change.rs`).

**Test.** python/tests/regressions/test_restore.py::test_the_longest_log_is_found_on_a_server_that_is_on_no_list, which named the old log before; and test_a_wrong_choice_can_be_made_again. test_disasters.py plays random disasters under writes. One run in 58 found a kept file changed, and could not be repeated. The likely cause was a leftover draft that a later process wrote through the same inode, so unfinished work now stays only in `lost-*`, with a unit test.

**Cost.** The `lost-*` folders hold disk until an operator deletes them. Servers have a new request, and a restore refuses while a server of an earlier release answers.

**Review.** An independent review restored from folders of the last release, with the new command and the old one. It found that a damaged `identity` file on the only survivor made a restore impossible, as it did before. The cluster is now read from the log (test_a_log_is_used_although_its_servers_identity_is_damaged). It also read every place that writes to an existing file, to explain seed 26. Only drafts and the folders in which a replica is gathered are written again. That seed strikes while replicas move, and in 4 of 24 runs the one server whose files it compares had a `manifest.new` within that second, which the next checkpoint truncates. So that is very likely the cause, though the failure did not recur. Leaving unfinished copies out made the test less strict, so they are kept and compared again. The test could also choose its victims before all seats were filled, and now waits for that. And seed 4 once failed because a partition moved onto the victims after they were chosen, so that the test wiped every copy. Such victims now lose only their catalogs.
