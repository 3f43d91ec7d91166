# Padding hid a real seed

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** If `skip_unknown` left out the borrowed seed, `padding` was still 1, and a real seed was scored by no rank.

**Cause.** `padding` came from the plan, and not from the batch.

**Fix.** It is 1 only if the borrowed seed is in the batch.

**Test.** `python/tests/regressions/test_shares.py`: `test_padding_that_is_left_out_is_not_counted`. Without the fix one seed is not scored.

**Cost.** None.

**Review.** An independent review read the change and ran its test again, and found nothing. It wrote no variant of its own.
