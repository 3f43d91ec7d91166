# A lone server whose log lost a write never started

**Status:** fixed

**Found by.** An independent review.

**How it showed.** It said for ever that a server had later writes, and meant itself.

**Cause.** The automatic restore wanted the longest log to cover every server's `catalog/seen`.

**Fix.** The note of a server that was the only member, and whose log is damaged, is passed over: no other log can have those entries. Passing over the note of every member on a copy was rejected. In a cluster that has grown, that note may be the only sign of writes that silent servers hold.

**Test.** `test_a_lone_server_whose_log_lost_a_write_begins_a_new_history`. The case `cut_off_three_frames` beside it is an ordinary test again.

**Cost.** None.
