# Two graphs whose files hang stop the small checkpoints of all others

**Status:** open

**Found by.** An independent review.

**How it showed.** With the syncs of two graphs hanging, a third saved nothing.

**Cause.** All graphs share twenty places for such jobs, and each may take sixteen.

**Fix.** In `51d25f2b` a job gave up its place after 15 s. That was undone, since nothing showed that it works. Its test waited for twenty syncs to hang, and in most runs did not get that far, even on a quiet machine. In one, only twelve hung. Why is not known.

**Test.** None. The one that failed is in `d07f2076`, as `test_two_graphs_whose_files_hang_do_not_stop_the_checkpoints_of_a_third`.
