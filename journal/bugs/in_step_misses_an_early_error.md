# `in_step` did not share an early error

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** An error in one rank's first batch, or in a transform, left the other ranks waiting.

**Cause.** `iter(loader)` was outside the `try`, and only Shoal's own errors were caught.

**Fix.** Every exception from the loader is shared.

**Test.** `python/tests/regressions/test_shares.py`: `test_in_step_shares_an_error_from_before_the_first_batch`. Without the fix the other rank waits.

**Cost.** None.

**Review.** An independent review read the change and ran its test again, and found nothing. It wrote no variant of its own.
