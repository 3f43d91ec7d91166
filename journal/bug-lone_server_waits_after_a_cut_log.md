# A lone server whose log lost its end can wait for `shoal restore`

**Status:** fixed

**Found by.** The test suite.

**How it showed.** Once, it said again and again that it had later writes than its own log, and began no new history.

**Cause.** A server notes its last write in `catalog/seen`, at most every 200 ms. No automatic restore is made while any server's note has a write that the best log lacks, since a member with that write may return.
The test killed its server just after the last write, so the note usually lagged behind the cut. When it did not, the server waited for itself. Outside a test it would nearly always have waited.

**Fix.** A note holds the restore up only if its server knows of some other server. The new history has another name, so clients learn of the loss as before.

**Test.** `test_a_lone_server_that_remembers_the_writes_that_its_log_lost_begins_a_new_history` gives the note time. The first test is no longer allowed to fail.
