# A restored graph with feeds could not erase

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The call waited for a feed that never wrote there, and raised `Unavailable`.

**Cause.** The feeds of a copy or a restored graph do not go idle until its first write.

**Fix.** In such a graph an erasure waits five seconds for them, or `idle_after` if that is less. Letting it start their `idle_after` was not chosen, since a copy's feeds could then go idle before they had begun.

**Test.** `test_erasures.py::test_a_copy_that_no_feed_writes_to_can_erase`.

**Cost.** None.
