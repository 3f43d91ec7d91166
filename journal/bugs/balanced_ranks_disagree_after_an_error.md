# Balanced ranks disagreed after an error

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** When a pass was made again after an error in its last step, the ranks dealt it differently.

**Cause.** The keys of a pass were named by how often each rank had finished it.

**Fix.** The ranks log their visits to a pass in the store, and derive the name from that log (`torch/_balance.py`).

**Test.** `python/tests/regressions/test_shares.py`: `test_every_pass_is_whole`, case `balanced_again_after_an_error`. Without the fix seeds come twice or
never.

**Cost.** One small key stays in the store for each pass. So do the keys of a pass that the ranks have finished unequally often.

**Review.** An independent review read the change and ran its test again, and found nothing. It wrote no variant of its own.
