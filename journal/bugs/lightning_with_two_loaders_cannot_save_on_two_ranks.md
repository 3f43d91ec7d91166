# Lightning with two loaders could not save on two ranks

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The first checkpoint raised `InvalidArgument`.

**Cause.** The short loader's second loop had no `set_epoch` before it.

**Fix.** Under Lightning, the pass after a loop that has ended counts as agreed.

**Test.** `check_uneven_runs` in `test_lightning.py`, on one rank and on two.

**Cost.** None.
