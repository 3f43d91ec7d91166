# One rank's extra loop put the ranks in different passes

**Status:** fixed

**How it showed.** After `next(iter(loader))` on rank 0, every shuffled pass missed a quarter of the seeds.

**Cause.** Each rank counted its own loops.

**Fix.** A pass is over only when all ranks have left it. A rank that begins a loop while another waits for it in the last pass goes over that pass again
(`torch/_ranks.py`). `in_step` agrees on the place with a collective, also for loaders that were given `rank=`, and checks at each step that the shares fit. At
the end of a pass the ranks compare their deals, and raise if they differ. Loaders that are given `rank=` and are used without `in_step` have no way to reach
each other. They need `set_epoch`, as `DistributedSampler` does.

**Test.** `python/tests/regressions/test_shares.py`: `test_every_pass_is_whole`, case `a_look_at_one_batch` and three more. Without the fix seeds are missing.

**Cost.** With `shuffle`, a sampler or `balance`, a loop that does not follow `set_epoch` first waits until the other ranks have left the last pass. After an
extra loop that takes about two seconds. `in_step` makes one more collective for each loop.

**Review.** Not yet reviewed.
