# Two graphs whose files hung stopped the small checkpoints of all others

**Status:** fixed

**Found by.** An independent review.

**How it showed.** With the syncs of two graphs hanging, a third saved nothing.

**Cause.** All graphs share twenty places for such jobs, and each may take sixteen.

**Fix.** Each graph has one more place of its own, which a job takes once it has waited a second for a shared one (`budget/small_jobs.rs`).

In `51d25f2b` a job gave up its place after 15 s. That was undone, since its test seldom got twenty syncs to hang. The test chose the files by a pattern that took a graph's id for a small number, but ids are random.

**Test.** `test_storage.py::test_two_graphs_whose_files_hang_do_not_stop_the_checkpoints_of_a_third`.

**Cost.** If the whole disk hangs, each graph holds one more thread.
