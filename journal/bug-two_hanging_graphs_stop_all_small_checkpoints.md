# Two graphs whose files hung stopped the small checkpoints of all others

**Status:** fixed

**Found by.** An independent review.

**How it showed.** With the syncs of two graphs hanging, a third saved nothing.

**Cause.** All graphs share twenty places for such jobs, and each may take sixteen.

**Fix.** A job gives up its place after 15 s.

**Test.** `test_storage.py::test_two_graphs_whose_files_hang_do_not_stop_the_checkpoints_of_a_third`.

**Cost.** If the whole disk hangs, each graph comes to hold up to sixteen threads for each kind of job.
