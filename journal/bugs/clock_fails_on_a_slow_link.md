# `graph.clock` failed on a slow link

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** Where a read took over half a second, it never succeeded, whatever the timeout.

**Cause.** Every attempt was given 500 ms.

**Fix.** Each attempt gets half as long again as the one before.

**Test.** `python/tests/regressions/test_freshness.py`: `test_the_clock_can_be_read_over_a_slow_link`. Without the fix it raises `Unavailable`.

**Cost.** None.

**Review.** An independent review played the script, ran the test and read the change. It found no fault, and wrote no further variant.
