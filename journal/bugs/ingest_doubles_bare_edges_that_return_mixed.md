# An ingest doubled edges without times or ids that returned among new ones

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Finished files were deleted, and their edges came back shuffled among new ones, which the documents forbid.

**Cause.** Two edges may be equal by right, so old edges were known only while they stayed together. This was first thought impossible to fix. That holds for one edge, but not for a file.

**Fix.** The new files are searched for the 16 sampled edges of each deleted file (`ingest/returns.rs`). Finding them all would refuse healthy feeds, in which most pairs pay again. So each must also occur exactly as often as before.
For edges that come at random, the chance of that is at most 1 in e for each, whatever their rate. [Parts of files](ingest_doubles_what_nothing_shows_to_be_old.md) are still missed.

**Test.** `regressions/test_changing_folders.py`: `test_bare_edges_that_return_among_new_ones_are_refused` and `test_bare_edges_may_recur_at_any_rate`.

**Cost.** One more reading of new files. A feed that truly repeats all of a deleted file's edges is refused, and must ingest that file under another name.
