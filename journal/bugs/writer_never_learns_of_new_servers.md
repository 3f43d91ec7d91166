# A client that only wrote never learned of new servers

**Status:** fixed

**Found by.** A tester of the servers, while checking a record against the promises.

**How it showed.** A cluster grew from one server to three under a feed. When the first server was killed, every write of the feed failed, although it had been given all
three addresses and the cluster took writes.

**Cause.** Only the replies to reads brought a newer map of the cluster, and the addresses given to `connect` were used once.

**Fix.** An acknowledgement names the version of the server's map, and a client that has an older one asks for it. If every server that a write knows has failed, it also
asks those of the user's addresses that its map lacks (`client/src/cluster.rs` and `control.rs`).

**Test.** `python/tests/regressions/test_repair.py::test_a_client_that_only_writes_learns_of_new_servers`, with a writer that is busy and one that is idle while the
cluster grows.

**Cost.** Protocol: acknowledgements have the header `shoal-map`, which earlier clients ignore. After a change of servers or replicas, one write a second in each process
returns later by one request, and by at most a quarter of its remaining time.

**Review.** A tester who had not seen the fix grew a cluster under busy and idle clients, and then killed or paused the first server. Every busy client went on, and so
did idle ones that wrote integer ids. An idle client that was given all addresses still failed to read, and so to write string ids.
That is [fixed](idle_client_ignores_its_other_addresses.md).
