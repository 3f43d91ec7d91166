# A lone server whose log lost its end can wait for `shoal restore`

**Status:** open

**Found by.** The test suite.

**How it showed.** Once, it said again and again that it had later writes than its own log, and began no new history.

**Cause.** Not proved. It seems to count its own record of the lost writes as another server's.

**Fix.** None yet.

**Test.** `test_damage_that_looks_like_a_torn_write_begins_a_new_history[cut_off_three_frames]`, unchanged, which is allowed to fail.
