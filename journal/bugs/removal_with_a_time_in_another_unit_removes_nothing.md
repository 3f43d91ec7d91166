# A removal with a time in another unit removed nothing

**Status:** fixed

**Found by.** An independent review.

**How it showed.** It was acknowledged, and the payment stayed.

**Cause.** A removal's `time` moves no clock, so nothing checked it.

**Fix.** The gateway refuses one that is later than a write's could be, or seems to count a coarser unit. A wrong time within those bounds cannot be told from an edge that is not there.

**Test.** `regressions/test_ways_of_removing.py`: `test_each_way_removes_the_same_edges_or_refuses`.

**Cost.** An edge of 1970 that was written to a much later graph can be removed only without `time`.
