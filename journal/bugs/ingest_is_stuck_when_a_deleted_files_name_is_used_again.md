# An ingest was stuck when a deleted file's name was used again

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Every run asked for the old file back.

**Cause.** A file was known by its path alone.

**Fix.** The order records deletions, even in a run that writes nothing. See [files by content](../files-by-content.md).

**Test.** `regressions/test_changing_folders.py`: `test_a_folder_may_be_emptied_and_a_name_used_again`.

**Cost.** None.
