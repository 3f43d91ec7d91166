# A partition without a majority stops the writes to all others in the end

**Status:** open

**How it showed.** In the simulation, two of five servers died just after a write. The log of epochs then kept every later write to the partitions that had a majority, beyond its share of memory.
A write takes about 800 bytes, so a server with 10 GB to spare lasts for some twelve million, and then all writes are refused. Real servers were not driven that far.

**Cause.** The log is one run of epochs, which is cut only from its old end, and never past a write that a majority has not saved.

**Fix.** None was built. Cutting on the word of the one replica that is left would make its checkpoint the only copy of that write, since the absent servers' parts are of no use without the
record. The log would have to keep such records while it drops later ones. That changes the catalog's snapshot, the mirror, and every reader of `Log::base`. Writes resume once either server returns.

**Test.** crates/server/tests/simulation/room.rs::a_partition_without_a_majority_does_not_keep_the_writes_to_others_in_the_log, which is expected to fail.

**Cost.** None.

**Review.** An independent review of [the bound on the log](bug-one_server_away_fills_memory.md) found it.
