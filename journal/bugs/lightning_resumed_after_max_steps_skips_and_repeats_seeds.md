# Lightning skipped and repeated seeds when it resumed after `max_steps`

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The rest of the cut pass was filled from the start of the next.

**Cause.** Lightning goes on with that epoch under the next number, and the loader forgot its place.

**Fix.** Lightning's `set_epoch` has its own entry, and keeps a loaded place if the trainer is in mid-epoch.

The first try kept the place whatever the number. That breaks `limit_train_batches`, which gives the loader the very same calls and state. So `_lightning.py` reads the trainer's count of steps from the stack.

**Test.** `check_uneven_runs` in `test_lightning.py`, on one rank and on two.

**Cost.** It depends on two attributes of Lightning's fit loop.
