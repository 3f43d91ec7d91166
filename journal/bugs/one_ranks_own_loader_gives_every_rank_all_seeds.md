# One rank's own loader gave every rank all the seeds

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Rank 0 made one more loader, and both then trained on everything in silence.

**Cause.** Loaders were matched by number, and two with different seeds passed for a split.

**Fix.** At first, a rank raised if another had this very loader at another place. Now [loaders are matched by what they hold](../matching-loaders.md), and such a script works.

**Test.** `regressions/test_mismatched_ranks.py`.

**Cost.** None.
