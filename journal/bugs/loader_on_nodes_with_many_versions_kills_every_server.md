# A loader with `time_slice` got every server killed if nodes had many versions

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Three servers of 360 MiB held 4,000 merchants with a row every four minutes. One loader got them killed.

**Cause.** Each tick listed every version that 4,096 slots had in the announced slices, only to count them. Loading ahead made the same list before it looked at the room.

**Fix.** `Focus::versions_of` is an iterator. The tick counts as it goes, and stops sampling after 262,144 versions. Loading ahead takes 8 MiB at a time, and goes on from the slot at which it stopped.

**Test.** `crates/graph/tests/uneven.rs`: `the_slices_of_nodes_with_many_versions_are_counted_without_a_list_and_loaded_in_pieces`.

**Cost.** Where nodes have many versions, the size of a slice is estimated from fewer of them. That decides only what stays in memory.
