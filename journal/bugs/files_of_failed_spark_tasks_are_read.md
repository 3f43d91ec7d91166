# The files of a Spark stream's failed tasks were read

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Their edges would be there twice.

**Cause.** `_spark_metadata`, which lists the committed files, was ignored.

**Fix.** Only the files that it lists are read. The test writes the log by hand: no Spark was run.

**Test.** `regressions/test_ordinary_tables.py`: `test_only_the_files_that_a_stream_of_sparks_has_committed_are_read`.

**Cost.** One more listing for each folder.
