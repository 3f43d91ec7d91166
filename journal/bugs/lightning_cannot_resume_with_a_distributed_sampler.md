# Lightning could not resume with a `DistributedSampler`

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Rank 0 said that the sampler gave another order.

**Cause.** The pass was planned and checked as the iterator was made, before Lightning told the sampler its epoch.

**Fix.** With a sampler that has `set_epoch`, both happen as the loop begins.

**Test.** `check_uneven_runs` in `test_lightning.py`, on one rank and on two.

**Cost.** Such a loop fetches its first batches twice.
