# A lone server whose log lost its end can wait for `shoal restore`

**Status:** fixed

**Found by.** The test suite.

**How it showed.** Once, it said again and again that it had later writes than its own log, and began no new history.

**Cause and fix.** It is [this bug](lone_server_whose_log_lost_a_write_never_starts.md).

**Test.** `test_damage_that_looks_like_a_torn_write_begins_a_new_history[cut_off_three_frames]`.
