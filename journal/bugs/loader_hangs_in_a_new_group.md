# A loader hung in a new process group

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** A loader that was used again after `destroy_process_group` waited ten minutes at the end of its pass.

**Cause.** Its comparison was kept if the rank and the number of ranks were the same.

**Fix.** A comparison belongs to one process group.

**Test.** `python/tests/regressions/test_shares.py`: `test_every_pass_is_whole`, case `two_process_groups`. Without the fix the ranks hang.

**Cost.** None.

**Review.** An independent review read the change and ran its test again, and found nothing. It wrote no variant of its own.
