# A write was refused for a string id that had been acknowledged

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** One server was paused while a node was created, and the catalog's leader was paused as it came back. Other writers were then told that the graph has no
such node.

**Cause.** Python refuses such a write by itself, from a read of the table of strings, and a read may lag.

**Fix.** Before a write is refused for an unknown string, or for an integer that no string has, the client catches up with the catalog and looks again.

**Test.** `python/tests/regressions/test_freshness.py::test_a_write_calls_no_node_unknown_on_the_word_of_replicas_alone`.

**Cost.** Such a refusal takes one more question and one more read. Without a catalog it is `Unavailable`.

**Review.** A tester who had not seen the fix read it, and ran the first script again, which passed. No other variant was tried.
