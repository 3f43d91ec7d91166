# One removal of a hub's edges made other clients fail

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A write removed 8 million edges. The replicas took many seconds to apply it, and other clients' writes and reads failed meanwhile.

**Cause.** A write was limited by its bytes and its memory, but not by the time that applying it takes.

**Fix.** A replica refuses a write whose removals take over 262,144 entries of its partition, besides the first of each. The error says to split it, and `shoal ingest` does so by itself. Steps as an erasure has were not built, since a write is one epoch. The removal of a single pair cannot be split, so it is taken whatever its size, and still holds up its partition.

**Test.** `test_erasures.py::test_a_removal_that_would_hold_up_other_writes_is_refused_unless_it_cannot_be_split`.

**Cost.** From format level 3 on, such writes must be split.
