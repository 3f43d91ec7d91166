# A follower reported a fresh backup after its folder had been unmounted

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The follower began anew in the empty mount point. When the real folder came back, it appended its log there behind a gap, and the status stayed fresh.

**Cause.** It checked only that `bases/` was not empty.

**Fix.** Before the status advances, it looks for its own base and for the last piece of the log, and in a folder also before it writes a piece. If either is missing, it reads the store again, and takes a base unless it can go on.

**Test.** `regressions/test_backup_status.py`: `test_a_folder_that_comes_back_is_not_continued_behind_a_gap`.

**Cost.** Two small requests for each piece, in place of one listing.
