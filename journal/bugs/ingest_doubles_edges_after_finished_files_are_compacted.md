# An ingest doubled edges after finished files were compacted

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Two files were joined into one, and all their edges were written again.

**Cause.** Only a new file that began with a deleted one was noticed, and small ones were excused.

**Fix.** New files are searched for samples and sums of the old ones. See [files by content](../files-by-content.md).

**Test.** `regressions/test_changing_folders.py`: `test_finished_files_that_are_joined_are_refused`.

**Cost.** A feed that sends the same five or more bare edges again, after deleting their file, is refused.
