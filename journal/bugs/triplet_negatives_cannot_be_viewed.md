# Triplet negatives could not be viewed

**Status:** fixed

**Found by.** An independent review.

**How it showed.** `dst_neg_index.view(-1)` raised.

**Cause.** The tensor was transposed.

**Fix.** It is made contiguous.

**Test.** `regressions/test_pyg_batches.py`.

**Cost.** None.
