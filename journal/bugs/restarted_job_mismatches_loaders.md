# A restarted job compared its loaders with those of the dead attempt

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** After `torchrun` restarted the ranks, one took all the seeds and the other failed.

**Cause.** The store outlives the ranks, and held each rank's count of its loaders.

**Fix.** Each rank keeps its keys under a random name, and the others use that name only once they have seen its status change. `TORCHELASTIC_RESTART_COUNT`
would not do, since it differs between machines.

**Test.** `python/tests/regressions/test_shares.py`: `test_every_pass_is_whole`, case `a_store_that_outlives_the_ranks`. Without the fix the loaders are
mismatched.

**Cost.** A rank that had already ended when this one made its first loader is waited for as if it had made none.

**Review.** An independent review read the change and ran its test again, and found nothing. It wrote no variant of its own.
