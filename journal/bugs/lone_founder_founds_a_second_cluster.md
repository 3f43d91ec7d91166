# A cluster's only founder founded a second one

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** A cluster grew from one server to six. The first lost its disk, was replaced, and was started again. It ran an empty, healthy
cluster, and every other server exited at its next restart.

**Cause.** The founder listened only for Raft's calls, which stop once it has no seat. The leader's probes said neither who sent them nor from which
cluster.

**Fix.** A greeting to a server on the roster carries a *claim*, with the sender's address and cluster (server/src/claims.rs). A server with an empty
folder that is claimed founds nothing, and asks the claimant for the catalog.

**Test.** python/tests/regressions/test_founding.py::test_a_lone_founder_that_was_replaced_returns_to_its_cluster. Without the fix the founder never
leads a client to the graph.

**Cost.** A new optional field in the envelope between servers. Older releases ignore it, so it needs no format version, but only a claim from an
upgraded server protects a founder.

**Review.** An independent review ran the original script again, and upgraded and downgraded a cluster of four one server at a time. It found nothing
more here.
