# A first large read on a server's host outlasted its timeout

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** A read of 2 GB with a timeout of 0.1 s took several times that.

**Cause.** The calling thread first moved the whole shared array to huge pages.

**Fix.** It does that in pieces of 32 MiB, for at most half of the read's time.

**Test.** `python/tests/regressions/test_deadlines.py::test_preparing_shared_memory_does_not_outlast_the_deadline`, which fails at 3343da7.

**Cost.** An array that was cut short stays partly on small pages, and is slower to fill.

**Review.** An independent review ran the original script again and read the change. It found nothing, and tried no variant.
