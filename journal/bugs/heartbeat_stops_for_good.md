# A rank's signs of life stopped for good

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** With many loaders being made, the thread that publishes a rank's status ended.

**Cause.** It copied a dictionary that the main thread was adding to, and took the error for the end of the group.

**Fix.** A lock guards the dictionary.

**Test.** `python/tests/regressions/test_shares.py`: `test_a_status_is_made_while_loaders_are`. Without the lock it raises `RuntimeError`.

**Cost.** None.

**Review.** An independent review read the change and ran its test again, and found nothing. It wrote no variant of its own.
