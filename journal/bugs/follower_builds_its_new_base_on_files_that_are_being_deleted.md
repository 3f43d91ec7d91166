# A follower built its new base on files that were being deleted

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A recursive delete took fifteen seconds. The follower took a new base as soon as the old one was gone, reused the files that were deleted next, and reported a fresh backup from then on.

**Cause.** Once a base was stored, the follower only looked whether any base was listed.

**Fix.** It looks for every object of its chain in rounds, by listings and sizes. If one is missing it takes back what the status says, and takes a new base. Uploading everything anew would not have helped, since the delete had listed those names already.

**Test.** `regressions/test_backup_status.py`: `test_a_follower_notices_a_lost_object` and `test_the_status_takes_back_a_backup_that_is_gone`.

**Cost.** At most about five requests a second. A loss is noticed within one round, which is seconds for a small backup and hours for the largest. Damage that keeps an object's size is found only by `--verify`.
