# The same seeds at different times were taken for a split

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** With `input_time=graph.clock` on a graph that is being written, every rank got all the seeds.

**Cause.** The times were hashed into the seeds that the ranks compare.

**Fix.** Seeds and times are compared apart. Ranks with the same seeds and different times raise, since nothing says whether the script meant that.

**Test.** `python/tests/regressions/test_shares.py`: `test_the_same_seeds_at_other_times_are_not_taken_for_a_split`. Without the fix nothing is raised.

**Cost.** A script that means it must pass `rank=0, world_size=1`.

**Review.** An independent review read the change and ran its test again, and found nothing. It wrote no variant of its own.
