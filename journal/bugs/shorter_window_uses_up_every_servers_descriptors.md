# A shorter window used up every server's file descriptors

**Status:** fixed

**Found by.** An independent review.

**How it showed.** With 290 steps expiring at once and a limit of 256, nothing was saved again, and new clients failed.

**Cause.** A file that was about to be deleted was first opened for its readers, outside the share of descriptors, and stayed open if the step failed. Rewrites, shelves and the archive of strings did the same.

**Fix.** A replaced file keeps its name until its last reader has gone (`Folder::keep_while_used`), and needs no descriptor.

**Test.** `test_more_steps_expire_at_once_than_files_may_be_open` in `python/tests/regressions/test_many_files.py`.

**Cost.** None.
