# An ingest wrote old rows again after a run that did not see their file

**Status:** fixed

**Found by.** Reading the fixes of the ingest.

**How it showed.** After a run with only `--edges`, or while the folder was away, the next run put old rows over later ones. That happened on an object store, and after a first repair still to a file that had grown.

**Cause.** The file counted as deleted, and its return as a new file unless its time of modification was the same. An object store gives none. The first repair took a name with two pieces for a reused one.

**Fix.** Each piece says whether it begins its file. A file is compared only with the last one that had its name, and the same rows are that file.

**Test.** `test_import.py`: `test_rows_on_s3_are_ingested_once`. `regressions/test_chosen_rows.py`: `test_a_file_of_rows_that_grew_and_comes_back_is_not_written_again`.

**Cost.** None.
