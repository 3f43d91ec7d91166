# The workers of another `DataLoader` hand over an erased node

**Status:** open

**Found by.** Reading the fix for [PyG's loaders](pyg_workers_hand_over_an_erased_node.md).

**How it showed.** A script's own `collate_fn` samples a snapshot in a worker. The batch waits in PyTorch's queue, and is handed over after `erase` has returned.

**Cause.** None of Shoal's code runs between the worker's read and the hand-over, and the batch may be any object that the script has made of it.

**Fix.** None was built. Wrapping the iterator of every `DataLoader` in the process would work, but would change the loaders of all other data too, and could only raise: the script's `collate_fn` need not be safe to run again. Such a batch is like one that the script holds.

**Test.** `regressions/test_loaders_and_erasures.py`: `test_the_workers_of_any_data_loader_hand_over_no_erased_node` is an expected failure.

**Cost.** None.
