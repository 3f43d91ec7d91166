# A client that connected after a swap got the old graph

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** One of three servers was cut off from the others during a swap. A third of the new clients got the old graph, for their whole life and with no lag.

**Cause.** A client took the first server's answer, which came from that server's mirror.

**Fix.** A server has the catalog's majority confirm the names before it answers. After 0.3 s it answers `Reply::Unconfirmed`, and the client asks the whole roster. The client takes a confirmed answer, or else the newest of half of the catalog's members. Fewer will do only after a second, and only if they know of no second graph. That exception keeps the promise that one live server is enough to connect. Such a client [has the name confirmed later](server_that_missed_import_and_swap_gives_the_old_graph.md).

**Test.** python/tests/regressions/test_outcomes.py::test_a_client_does_not_take_the_word_of_a_server_that_missed_a_swap. Without the fix the client got the old graph.

**Cost.** Connecting by name takes a round trip to the catalog, and 0.3 to 1.3 s longer while it has no majority. With several graphs and more than half of the members gone, it fails. The new reply goes only to clients of format version 10. An older client gets the late map as an ordinary one, so it is safe only if it was given several addresses.

**Review.** An independent review broke it with seven servers. Only five are members of the catalog, so three can commit a swap that the other four miss, and a client that heard only from those four got the old graph. The client now needs half of the *members*, which each answer lists (python/tests/regressions/test_renewals.py::test_a_client_does_not_take_the_word_of_most_servers_if_few_are_members). The case of the older client remains.
