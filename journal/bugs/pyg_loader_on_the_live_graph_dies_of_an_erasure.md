# PyG's loaders on the live graph died of an erasure

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The job ended with `Erased` when a neighbor was erased between a batch's sample and its rows.

**Cause.** The rows are read from a snapshot of the sample's epoch, and nothing made the batch again.

**Fix.** The batch is made again at a later epoch, with or without workers.

**Test.** `regressions/test_loaders_and_erasures.py`: `test_pygs_loaders_go_on_if_a_node_is_erased_between_sample_and_rows`.

**Cost.** None.
