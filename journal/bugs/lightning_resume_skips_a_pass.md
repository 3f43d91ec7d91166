# A resume under Lightning skipped or repeated a pass

**Cause.** Lightning calls `set_epoch` only on a loader's samplers, so the loader's count of passes drifted from Lightning's.

**Fix.** `loader.batch_sampler.sampler` is the loader.

**Test.** `python/tests/test_lightning.py`.
