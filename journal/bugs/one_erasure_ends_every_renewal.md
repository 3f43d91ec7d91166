# One erasure ended every renewal

**Status:** fixed

**Found by.** An independent review.

**How it showed.** After an erasure, no copy of a graph without `--drop-idle` got the proof.

**Cause.** The export digested a last activity that it did not write.

**Fix.** It gives nodes that activity only if the graph drops idle ones.

**Test.** `regressions/test_removals_in_copies.py`: `test_a_copy_is_whole_after_an_erasure`.

**Cost.** None.
