# A loader of one rank waited ten minutes

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** If the other ranks' loaders had been given `rank=`, rank 0's evaluation never learned that they were in a barrier.

**Cause.** Only loaders that compare their seeds gave signs of life.

**Fix.** Every PyTorch loader under `torch.distributed` starts them.

**Test.** `python/tests/regressions/test_shares.py`: `test_a_loader_of_one_rank_goes_alone_beside_loaders_with_given_ranks`. Without the fix the rank hangs.

**Cost.** Such ranks write one key a second to the store.

**Review.** An independent review found that the fix broke loaders with `rank=` that are made in forked workers of a `DataLoader`: they used their rank's connection to the store all at
once, and failed with `DistStoreError`. A forked child now stays silent (`test_shares.py::test_every_pass_is_whole`, `given_ranks_in_forked_workers`).
