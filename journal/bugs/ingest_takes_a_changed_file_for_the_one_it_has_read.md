# An ingest took a changed file for the one that it had read

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A finished file was deleted, and a partly written one was made again in another order. Some edges were lost and others doubled.

**Cause.** The digest of the written records cannot be worked out without all of them, so nothing was checked.

**Fix.** The progress also has a sum of hashes, from which deleted files can be taken out. See [files by content](../files-by-content.md).

**Test.** `regressions/test_changing_folders.py`: `test_what_is_written_of_a_file_is_checked_after_another_is_deleted`.

**Cost.** 8 bytes in the bookmark while a group is unfinished, which earlier releases refuse.
