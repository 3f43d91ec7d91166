# A write was refused for good, and committed ten seconds later

**Status:** fixed

**Found by.** This was not recorded. It came to light during the work on related bugs.

**How it showed.** Servers of 500 MiB took three writes of 47 MB, and refused the fourth with `InvalidArgument`: "the memory is too small for this write, which needs 274 MiB where 267 MiB can be had".
The same write committed ten seconds later. A feed that believes the refusal stops.

**Cause.** The most that a write could ever have was the limit less all that the replicas held. That included recent writes, which take several times as much until they are compacted.

**Fix.** Only what compaction will leave is counted (`Replica::settled_bytes`). In between, the write gets `Unavailable`, which says that the memory is nearly full.

**Test.** `crates/server/src/replicas/memory.rs::what_compaction_will_free_makes_no_write_too_large_for_good`.

**Cost.** The index of the rows is not counted either, so a write that only just can never fit is told that the memory is full, and how much it needs.

**Review.** An independent review saw the test fail once recent writes were counted again. It sent twelve writes of 47 MB to three servers of 500 MiB: three committed, nine got `Unavailable`, and none was refused for good.
