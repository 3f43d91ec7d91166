# Narrow rows in memory got every write refused for good

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A server of 1,150 MiB loaded the one feature of 14 million nodes, and then refused every write for memory.

**Cause.** A row in memory wakes its node, which takes 48 bytes in the index. The budget counted those as memory that must fit, although eviction frees them.

**Fix.** The index counts the nodes with several versions, and the blocks that they keep awake. The rest of it is `woken_bytes`, which counts as free for writes and merges, as the rows do.
Evicting rows until writes fit was rejected: a server that is really full would have dropped all its rows for nothing.

**Test.** `narrow_rows_in_memory_take_no_room_from_writes` in `server/src/budget/mod.rs`, and `the_index_says_how_much_of_it_leaves_with_the_rows` in `quiet.rs`.

**Cost.** A write that gives a node its second version looks at up to 31 neighbors in the index. That memory returns a few ticks after the rows have left, so a write that needs it waits that long.
