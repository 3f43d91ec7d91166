# A batch as of a time outlives its timeout

**Status:** open

**How it showed.** In an independent audit on a busy machine, four batches as of a time failed 0.7 to 2.5 s after their deadline. With 16,384 seeds, the calling thread
used 0.94 s of processor time after its deadline, so the machine's load is not the only cause. 3343da7 used 0.64 s. No answer was wrong.

**Cause.** Not traced in the code. The client seems to have a step that does not look at the deadline, and that grows with the batch. It takes about 0.15 s for 1,024 seeds.

**Fix.** None has been tried.

**Test.** `python/tests/known_bugs/5-hangs-and-failed-calls/timed_batch_outlives_its_timeout.py`, which is expected to fail. On a quiet machine the batch can be too quick to show the bug.

**Cost.** None.

**Review.** Not yet reviewed.
