# An old backup that was copied over upgraded folders never started

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Each server said for ever that one had later writes.

**Cause.** Format 10 had no `catalog/seen`, so the newer one stayed and was believed.

**Fix.** The conversion deletes the notes that no old release wrote.

**Test.** `test_an_old_backup_is_converted_when_it_is_copied_over_upgraded_folders`.

**Cost.** None.
