# A weighted read as of a time panicked in every replica

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A hub in an imported relation without times had over 64 removed edges, and one more ahead of the clock. Every weighted read of it as of a time failed.

**Cause.** The read took the holes by time, but their weights were read for the holes by commit unless the partition had dates.

**Fix.** Both take the holes by time whenever the read has times.

**Test.** `test_erasures.py::test_a_weighted_read_as_of_a_time_passes_over_a_removal_that_is_ahead`.

**Cost.** None.
