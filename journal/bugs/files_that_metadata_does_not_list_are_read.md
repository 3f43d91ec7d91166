# Files that `_metadata` does not list were read

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A stale part of a Dask or pyarrow folder was imported, and a missing one was not noticed.

**Cause.** `_metadata` was set aside like `_SUCCESS`.

**Fix.** It is read as a log, like those of Spark and Databricks. One with only a schema governs nothing, and a file without rows need not be listed.

**Test.** `regressions/test_imports_that_would_change_data.py`: `test_a_folder_is_read_exactly_by_its_metadata`.

**Cost.** One more read for each folder above the table.
