# A rank that started half a minute late repeated seeds

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Rank 0 went alone, and its second loader was matched with the late rank's first.

**Cause.** The note of having gone alone was read only if the loaders differed.

**Fix.** At first, the late rank raised. Now [no rank goes alone because others are silent](../matching-loaders.md): it raises, before it has taken any seed.

**Test.** `regressions/test_mismatched_ranks.py`.

**Cost.** None.
