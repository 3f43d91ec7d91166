# A partition without a majority stops the writes to all others in the end

**Status:** open

**How it showed.** Two of five servers died just after a write. Writes that touched only partitions with a majority went on until the log of epochs had filled memory, and were
then refused. It takes about 800 bytes a write, so a server with 10 GB to spare lasts for some twelve million.

**Cause.** The log is one run of epochs, which is cut only from its old end, and never past a write that a majority has not saved.

**Fix.** None was built. Cutting on the word of the one replica that is left would make its checkpoint the only copy of that write, since the absent servers' parts are of no use without the
record. The log would have to keep such records while it drops later ones. That changes the catalog's snapshot, the mirror, and every reader of `Log::base`. Writes resume once either server returns.

**Test.** `python/tests/known_bugs/4-memory-and-disk/lost_partition_fills_every_servers_memory.py`, which is expected to fail.

**Cost.** None.

**Review.** An independent review of [the bound on the log](bug-one_server_away_fills_memory.md) found it.
