# A lone server lost the end of its log in silence

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The log was cut as the power failed, and `end`, which is not synced, was as old. The server went on in the same history without an acknowledged write.

**Cause.** Nothing that tells a lost end from a torn write was durable before the acknowledgement.

**Fix.** A member that is the only voter also writes and syncs `end-synced` before it answers.

Syncing `end` itself would be as safe, with less code. The review's script puts the old `end` back by hand whether or not it was synced, so it could not have judged that fix. That is why it is a second file.

**Test.** `test_a_lone_server_whose_log_lost_a_write_begins_a_new_history`. `a_last_write_that_is_cut_short_or_has_a_hole_casts_no_doubt` now takes both files back.

**Cost.** A catalog of one member syncs twice for each commit. Larger ones pay nothing.
