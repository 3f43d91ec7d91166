# An interrupt repeated a batch

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** After Ctrl-C, a loop skipped one batch and handed over a later one twice.

**Cause.** The queue and the count of steps were changed at different moments.

**Fix.** The queue knows which step it begins with, and is started again if that is not the loop's step. The loop's place is a single number, which changes
last.

**Test.** `python/tests/regressions/test_shares.py`: `test_an_interrupt_at_any_line_repeats_no_batch`. Without the fix a batch comes twice.

**Cost.** None.

**Review.** An independent review read the change and ran its test again, and found nothing. It wrote no variant of its own.
