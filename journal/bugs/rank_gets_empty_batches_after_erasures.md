# A rank got empty batches after erasures

**Status:** fixed

**Found by.** A tester.

**How it showed.** Loaders with `rank=` of all live nodes keep the places of erased nodes, so that all ranks list the same. Without shuffling, a batch could lose all its seeds. A mean over no seeds is NaN, and the ranks share their gradients.

**Cause.** A step that has lost its seeds cannot be left out, since the other ranks take it.

**Fix.** In a job of several ranks, such a step gets one node that exists, with `padding == 1` and `loss_scale == 0`, as a step of `balance` does. The first version left out snapshots, which a tester found. Seeds that the script names with `skip_unknown=True` can still leave a batch empty. The places themselves must stay: a rank cannot know whether another listed the nodes before an erasure.

**Test.** `regressions/test_loaders_and_erasures.py`: `test_a_rank_gets_padding_in_place_of_an_empty_batch`.

**Cost.** A look-up for each such step.
