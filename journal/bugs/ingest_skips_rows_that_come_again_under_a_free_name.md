# An ingest skipped rows that came again under a free name

**Status:** fixed

**Found by.** A tester of the fixes.

**How it showed.** A new list of blocked accounts began as a deleted one of its name had, and those rows were not written.

**Cause.** It was taken for the old file, grown. That was for runs without `--nodes`, which found every file of rows gone.

**Fix.** Such a run no longer marks them as gone. Once a name is free, a file of rows is the old one only if it has just the old records. That last case cannot be told from a folder that was copied back, and is not written again.

**Test.** `regressions/test_chosen_rows.py`: `test_a_longer_file_of_rows_is_new_only_if_its_name_was_free`.

**Cost.** A file of rows that grows while a run finds its folder away is written again from its start.
