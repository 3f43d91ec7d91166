# A link loader on a pin died of an erased negative

**Status:** fixed

**Found by.** An independent review.

**How it showed.** With `allow_erased=True`, the loader sent the same request a hundred times, and then raised `Erased`.

**Cause.** It forgot negatives that had gone only on the live graph.

**Fix.** With `allow_erased`, a snapshot's loader draws another negative for an erased one, and counts it in `erased`. The batch's other negatives stay. Without it, the batch raises at once.

**Test.** `regressions/test_loaders_and_erasures.py`: `test_a_run_on_a_pin_draws_its_other_negatives_as_before`.

**Cost.** None.
