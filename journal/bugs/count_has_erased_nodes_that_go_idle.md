# A count had erased nodes for a moment as they went idle

**Status:** fixed

**Found by.** A tester.

**How it showed.** With `--drop-idle` and an erasure, 7 of 206 values of `num_nodes` under writes were too high.

**Cause.** All partitions are counted at one epoch, which a replica may have passed. It took that epoch's nodes, less the erased ones that were not idle at its newest epoch.

**Fix.** It asks about the same epoch for both. Keeping the number for each epoch would have meant going through all erased nodes at every write.

**Test.** `graph/tests/graph/erasing.rs::an_epoch_keeps_its_count_when_an_erased_node_goes_idle`.

**Cost.** None.
