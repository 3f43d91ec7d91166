# A pin from format 12 can give another batch with this release

**Status:** fixed

**Found by.** A tester of [what waits for the clock](../waiting.md).

**How it showed.** A node that a batch reaches before it exists had its neighbors in a relation without times, and now has none.

**Cause.** The client applies the rule that no node has neighbors before it exists to every epoch.

**Fix.** `shoal upgrade` records each graph's first epoch under the new rules, and the map tells the client. Earlier epochs are sampled as they were.
A server of an earlier release leaves that out of its map. The client then asks for the cluster's format in a status, once for each map, and only if a batch meets such a node.

A cluster that went to format 13 recorded no such epoch. All its epochs keep the batches that the release of format 13 gave them.

**Test.** `test_old_replays.py::test_a_pin_keeps_the_neighbors_that_a_node_had_before_it_existed`.

**Cost.** Until `shoal upgrade`, a cluster of format 11 or 12 still shows those neighbors.
