# Lightning with two loaders dropped the rest of a resumed pass

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Every loop over the short loader was empty, so the epoch ended.

**Cause.** A resumed place near a pass's end was held, in case the loop was a look.

**Fix.** Under Lightning, a loop that has ended is followed by the next pass.

**Test.** `check_uneven_runs` in `test_lightning.py`, on one rank and on two.

**Cost.** None.
