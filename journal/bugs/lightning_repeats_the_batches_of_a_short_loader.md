# Lightning repeated the batches of a short loader

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Beside a loader ten times as long, a short one made the passes 0 to 9 in the first epoch and 1 to 10 in the second. Nine in ten of its batches were exact repeats.

**Cause.** The epoch's number was the pass's, and each further loop of that epoch added 1.

**Fix.** Each further loop adds 2³². Counting all loops would need the count in a checkpoint that Lightning does not load at the end of an epoch.

**Test.** `test_lightning.py`: `test_a_short_loader_repeats_no_pass_in_a_later_epoch`.
