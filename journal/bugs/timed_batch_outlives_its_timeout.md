# A large batch outlived its timeout

**Status:** fixed

**Found by.** An independent audit of the promises.

**How it showed.** In an independent audit on a busy machine, four batches as of a time failed 0.7 to 2.5 s after their deadline. With 16,384 seeds, the calling
thread used 0.94 s of processor time after its deadline. No answer was wrong.

**Cause.** A client looked at the deadline only while it waited for servers. Between rounds it labels nodes, finds repeated rows, copies rows and merges the
edges' values, and all of that grows with the batch.

**Fix.** Those loops, for batches with and without times, call `Deadline::check`, which fails with an error that says where the time went.

**Test.** `python/tests/regressions/test_deadlines.py::test_putting_a_large_batch_together_does_not_outlast_the_deadline` measures the processor time that is
used after the deadline.

**Cost.** A read of the clock for every 2,048 steps, or for each seed of a hop. A batch whose answers have all come can now fail at its deadline, where it
returned late.

**Review.** An independent review timed out ten kinds of read, up to the limit of 2²⁴ ids, at five points each, over the network and on one host. The next read always had the right
bytes. But one seed with all of a hub's four million neighbors, as of a time, still computed for 1.9 s after its deadline, since a subgraph was one step
(`test_putting_one_large_subgraph_together_does_not_outlast_the_deadline`). Grouping 2²⁴ ids by partition took up to 0.9 s. Both loops now look at the clock.
On an overloaded machine, reads of 2²⁴ ids still used up to 0.5 s after the deadline, and their rows as of a time up to 0.75 s. In 22 rounds on that machine, the
batches of the two tests used at most 0.28 s, where 0.4 s is allowed.

A second review read the new checks, and ran nothing. The buffers that a deadline leaves half filled are cleared before their next use.
