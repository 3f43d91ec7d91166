# An ingest was stuck when a bad record was corrected after a deletion

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Every run said that the written records differed.

**Cause.** With a file gone and times, any change to the other files was refused.

**Fix.** The written part is checked by its sum. See [files by content](../files-by-content.md).

**Test.** `regressions/test_changing_folders.py`: `test_what_is_written_of_a_file_is_checked_after_another_is_deleted`.

**Cost.** None.
