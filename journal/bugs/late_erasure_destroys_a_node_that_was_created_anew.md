# A delayed erasure destroyed a node that had been created anew

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A call timed out on a slow link. The operator erased the id from another machine, and a write created it anew. The first call then arrived, and erased the new node.

**Cause.** The request had only ids, so it took whichever node had them when it arrived.

**Fix.** It has the newest epoch at the call's beginning. The gateway leaves out the ids that have been erased since, and reports those that have a node as `spared`. The client accepts the catalog's epoch only if that comes within a second, since a delayed answer would be from after the new node. Otherwise it sends the epoch that it knows, which errs towards sparing, and says so.

**Test.** `test_erasures.py::test_a_delayed_erasure_spares_a_node_that_was_created_anew`. The test after it has a client that has missed an erasure.

**Cost.** One more round trip for each call. It needs format level 3, and a client of this release.
