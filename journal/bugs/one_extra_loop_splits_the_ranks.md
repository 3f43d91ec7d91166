# One rank's extra loop put the ranks in different passes

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** After `next(iter(loader))` on rank 0, every shuffled pass missed a quarter of the seeds.

**Cause.** Each rank counted its own loops.

**Fix.** A pass is over only when all ranks have left it. A rank that begins a loop while another waits for it in the last pass goes over that pass again
(`torch/_ranks.py`). `in_step` agrees on the place with a collective, also for loaders that were given `rank=`, and checks at each step that the shares fit. At
the end of a pass the ranks compare their deals, and raise if they differ. Loaders that are given `rank=` and are used without `in_step` have no way to reach
each other. They need `set_epoch`, as `DistributedSampler` does.

**Test.** `python/tests/regressions/test_shares.py`: `test_every_pass_is_whole`, case `a_look_at_one_batch` and three more. Without the fix seeds are missing.

**Cost.** With `shuffle`, a sampler or `balance`, a loop that does not follow `set_epoch` first waits until the other ranks have left the last pass. After an
extra loop that takes about two seconds. `in_step` makes one more collective for each loop.

**Review.** An independent review ran real ranks with DDP, and broke the fix in six ways. Three scripts that had worked no longer did: all ranks look at a batch within a pass (wrong seeds),
one rank pauses for over ten minutes after all have left a pass early (an error), and such a pause of a few seconds after a `monitored_barrier`, which skews gloo's counts of collectives. Three were
missed: one rank looks within a pass, before a resumed pass that is not shuffled, or before training in a group other than the default. All six are fixed, each with a case in
`test_shares.py::test_every_pass_is_whole`. With gloo, a rank that begins no collective for two seconds now reads PyTorch's flight recorder, which takes about 40 ms. Without that
recorder, the counts still decide. Nothing was tried with NCCL.
