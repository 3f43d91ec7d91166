# A large read that ran out of time freed its memory before it raised

**Status:** fixed

**Found by.** `test_putting_a_large_batch_together_does_not_outlast_the_deadline`, now and then on a busy machine.

**How it showed.** The call computed for up to 0.69 s after its deadline.

**Cause.** The first guess was a loop that does not look at the clock, but the excess was about the same wherever the deadline fell. `strace -T` showed a dozen calls of `munmap`, for a gigabyte of working memory.

**Fix.** A read that has used more than half of its time leaves that to another thread.

**Test.** The same test, unchanged.

**Cost.** The memory goes back to the system a moment after the call has returned.
