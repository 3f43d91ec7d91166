# Ranks that make every shard's loader in advance share each shard

**Status:** fixed

**Found by.** A tester. It came with [the matching of loaders by what they hold](../matching-loaders.md). If all ranks made the loaders in one order, it was there before.

**How it showed.** A whole pass raised only at its end. A loop that stopped early got only part of its shard, in silence.

**Cause.** Equal loaders of different ranks share their seeds, though here they are used in different epochs.

**Fix.** Each rank's log says how far its loops over a loader have got. From its fourth batch on, a loop waits if another rank has not begun it, but is as far into a loader that differs only in its seeds, and that this rank has not begun. It raises once that rank cannot come, and names `rank=0, world_size=1`.
At first it raised without waiting. A tester showed that timing then stopped a sound script, in which rank 0 had warmed up on five batches of the other loader (`one_ranks_warm_up_makes_the_next_shared_loader_raise`).

**What was not built.** Giving each rank its whole shard would be a guess: ranks that share two loaders, and take their lengths or look at them in different orders, make the same first calls. They would then all train on every seed, in silence.
Waiting for the other ranks at a loader's first loop would hold up one rank's look until the others reach a collective.

**Test.** `test_ranks_that_each_train_on_another_shared_loader_raise_at_once` in `python/tests/regressions/test_shares.py`, which fails without the fix.

**Cost.** Three more entries in the store for each loader. Loops that stop within three batches are not compared, since they may be looks.
