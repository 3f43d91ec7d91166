# A batch whose transform failed was skipped

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** After an error in a transform or in the copy to the GPU, `next` gave the batch after it.

**Cause.** The batch was counted before it was finished.

**Fix.** The PyTorch loaders finish a batch in `peek`, and count it in `advance`.

**Test.** `python/tests/regressions/test_shares.py`: `test_a_batch_whose_transform_fails_is_tried_again`. Without the fix the state is one step ahead.

**Cost.** None.

**Review.** An independent review read the change and ran its test again, and found nothing. It wrote no variant of its own.
