# An empty group pushed the other groups' rows out of memory

**Status:** fixed

**Found by.** An independent review.

**How it showed.** After `add_features(dim=1536)`, batches read `x` from disk with 600 MiB unused.

**Cause.** A group wanted memory for a row in every slot. The same count kept an added group from being pruned until it had more versions than the partition had nodes.

**Fix.** The index counts the nodes that have rows, and both use that.

**Test.** `an_added_group_wants_memory_only_for_the_rows_that_it_has` in `crates/graph/tests/graph/many_groups.rs`.

**Cost.** None.
