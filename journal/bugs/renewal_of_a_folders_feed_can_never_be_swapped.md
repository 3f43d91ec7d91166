# A copy that read two runs' files in one run was never proved

**Status:** fixed

**Found by.** A tester.

**How it showed.** The swap needed `--force`, though the copy had every record. With times, the copy also dated the first run's rows by the second run's edges.

**Cause.** The digest is a chain over the records in order, and a folder's order depends on how its files fell into runs.

**Fix.** An ingest into a copy first reads the groups of files that its parent has read, in that order. A digest that ignores order was rejected, since the order decides which row wins and from when. A parent cannot follow its copy, so one that falls behind and then reads the copy's runs as one still gives no proof.

**Test.** `regressions/test_changing_folders.py`: `test_a_copy_reads_the_files_of_several_runs_as_its_parent_did`.

**Cost.** While the parent is ahead, each run reads its saved order.
