# Ranks trained on different graphs after a swap

**Status:** fixed for ranks that compare

**Found by.** An independent review.

**How it showed.** One model got rows of both graphs.

**Cause.** The comparison left out the graph's history.

**Fix.** It includes it. Ranks with `rank=` compare nothing, so the manual tells them to connect with `history=`.

**Test.** `regressions/test_mismatched_ranks.py`.

**Cost.** None.
