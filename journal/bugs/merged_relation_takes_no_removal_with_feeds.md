# A relation that merges repeats takes no removal while the graph has feeds

**Status:** open

**Found by.** An independent review.

**How it showed.** The write is refused, with or without `known_at`.

**Cause.** Such a relation keeps only the earliest time of each edge. So it cannot tell whether a repeat came after a removal that a slower feed brings later.

**Fix.** None yet, and none was tried. It would have to keep each repeat that is ahead of the clock.

**Test.** `test_erasures_still_open.py::test_a_relation_that_merges_repeats_takes_a_removal_from_a_feed`, which is expected to fail.

**Cost.** None.
