# A rank that started half a minute late repeated seeds

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Rank 0 went alone, and its second loader was matched with the late rank's first.

**Cause.** The note of having gone alone was read only if the loaders differed.

**Fix.** A rank that went alone because others were silent says so, and they raise on making that loader, as the manual promises. The first rank still goes alone after 30 s.

**Test.** `regressions/test_mismatched_ranks.py`.

**Cost.** None.
