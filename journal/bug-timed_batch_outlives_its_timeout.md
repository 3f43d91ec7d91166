# A large batch outlived its timeout

**Status:** fixed

**How it showed.** In an independent audit on a busy machine, four batches as of a time failed 0.7 to 2.5 s after their deadline. With 16,384 seeds, the calling
thread used 0.94 s of processor time after its deadline. No answer was wrong.

**Cause.** A client looked at the deadline only while it waited for servers. Between rounds it labels nodes, finds repeated rows, copies rows and merges the
edges' values, and all of that grows with the batch.

**Fix.** Those loops, for batches with and without times, call `Deadline::check`, which fails with an error that says where the time went.

**Test.** `python/tests/regressions/test_deadlines.py::test_putting_a_large_batch_together_does_not_outlast_the_deadline` measures the processor time that is
used after the deadline.

**Cost.** A read of the clock for every 2,048 steps, or for each seed of a hop. A batch whose answers have all come can now fail at its deadline, where it
returned late.

**Review.** Not yet reviewed.
