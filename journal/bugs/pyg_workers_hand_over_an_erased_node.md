# PyG's workers handed over an erased node

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Seconds after `erase` had returned, `NodeLoader` still yielded the batches that its workers had made, with the node's row.

**Cause.** The hand-over compared a batch only with what the trainer's client had seen, and checked nothing for a snapshot.

**Fix.** It asks for the last erasure through the same call as Shoal's loaders do, and makes an earlier batch again.

**Test.** `regressions/test_loaders_and_erasures.py`: `test_pygs_workers_hand_over_no_erased_node`.

**Cost.** After an erasure, the trainer's process makes the prefetched batches again.
