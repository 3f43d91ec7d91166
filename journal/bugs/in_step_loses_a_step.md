# `in_step` lost a step after an error

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** When one rank's batch failed, the others had counted theirs, so a job that resumed from rank 0's state skipped that step.

**Cause.** A batch was counted when it was fetched.

**Fix.** Loops have two halves, `peek` and `advance` (`Steps` in `_fetching.py`). `in_step` advances only after all ranks have their batch, and its iterator can
go on after an error.

**Test.** `python/tests/regressions/test_shares.py`: `test_every_pass_is_whole`, case `resumed_after_an_error` and `random_mishaps`. Without the fix a step's
seeds are missing.

**Cost.** After an error, every rank fetches that step again.

**Review.** An independent review read the change and ran its test again, and found nothing. It wrote no variant of its own.
