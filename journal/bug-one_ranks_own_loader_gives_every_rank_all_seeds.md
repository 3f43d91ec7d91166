# One rank's own loader gave every rank all the seeds

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Rank 0 made one more loader, and both then trained on everything in silence.

**Cause.** Loaders are matched by number, and two with different seeds passed for a split.

**Fix.** Before that verdict, a rank raises if another has this very loader at another place. Each publishes before it looks, so at least one sees the other. Loaders are still matched by number: matching them by their contents has not been built.

**Test.** `regressions/test_mismatched_ranks.py`.

**Cost.** None.
