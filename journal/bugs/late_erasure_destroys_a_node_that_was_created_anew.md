# A delayed erasure destroyed a node that had been created anew

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A call timed out on a slow link. The operator erased the id from another machine, and a write created it anew. The first call then arrived, and erased the new node.

**Cause.** The request had only ids, so it took whichever node had them when it arrived.

**Fix.** It has the newest epoch at the call's beginning. The gateway leaves out the ids that have been erased since, and reports those that have a node as `spared`. The client accepts the catalog's epoch only if that comes within a second, since a delayed answer would be from after the new node. Otherwise it sends the epoch that it knows.

A tester found two ways in which that first fix spared too much:

- During an election, an idle client's epoch was from long before the call. If such a call spares a node, the client now asks which epoch was the newest when the call began, and erases again with that. The catalog's time stands still without a leader, so that answer may be earlier by as long as there was none. It errs towards sparing, and says so.
- A call that waited for feeds spared a node that one of those very records had created. It now takes a node whose creation is no later than the time that it waited for.

**Test.** `test_erasures.py::test_a_delayed_erasure_spares_a_node_that_was_created_anew`. The three tests after it have the cases in which nothing may be spared.

**Cost.** One more round trip for each call. It needs format level 3, and a client of this release.
