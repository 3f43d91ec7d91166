# A loader of one rank waited if the other ranks had made no loader at all

**Status:** fixed

**Found by.** An independent audit of the promises.

**How it showed.** The audit made a loader on rank 0 alone, while rank 1, which had never made one, stood in a barrier. The loader was still waiting after two
minutes, where [python.md](../../docs/ranks.md#whose-seeds) says that it goes on alone.

**Cause.** A rank gave signs of life only once it had made a loader.

**Fix.** Importing `shoal.torch` starts a thread that looks once a second for a request in the group's store. A rank that is kept waiting makes that request,
and the others then give signs of life. This also replaces the special case for loaders with `rank=`. A rank that has not imported `shoal.torch` runs none of
Shoal's code, and cannot be told from one that is slow to start: going alone would repeat its seeds, so it is waited for.

**Test.** `python/tests/regressions/test_shares.py::test_a_loader_of_one_rank_goes_alone_beside_a_rank_without_loaders`. Without the fix rank 0 waits until its
alarm ends it.

**Cost.** One sleeping thread in each process that imports `shoal.torch`, and one call to the store each second from each rank that has no loader. Going alone
takes about six seconds.

**Review.** An independent review tried forks, exits of forked children, pools and the workers of a `DataLoader`, and none hung. It found that a rank which
outlived the store's host printed one of PyTorch's stack traces every second. The thread now leaves such a store alone after the first
(`test_a_store_that_has_gone_is_not_asked_again_and_again`).
