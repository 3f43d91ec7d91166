# A lost replica with a very long list was never rebuilt

**Status:** fixed

**Found by.** A tester of the latest fixes.

**How it showed.** A graph with a hub was only read, on four servers of 600 MiB. When one died, the idle one declined its replica.

**Cause.** [A fix](merging_a_hub_kills_every_replica.md) refused any move to a server that could not compact the replica, although the other holders could not either.

**Fix.** A move no longer asks that. Such a server puts the compaction off, and refuses writes, as they do.

**Test.** `python/tests/regressions/test_merging_hubs.py::test_a_lost_replica_is_rebuilt_on_a_server_that_could_not_compact_it`.

**Cost.** A move that only evens the load can put such a replica on a server that is too small to compact it.

**Review.** A tester who had not seen the fix reran the first script, which passed, and otherwise only read the fix.
