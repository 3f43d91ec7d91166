# A server that missed both an import and a swap gives new clients the old graph

**Status:** open

**How it showed.** One of three servers was cut off from the others. A second graph was imported and swapped in, and then the other two were paused. A new client got the old graph.
It could not read while it reached only one replica. Once the cluster was healthy again it read the old graph's rows, with a lag of 0.1 s and no error.

**Cause.** A client takes the word of a single server that knows of only one graph, so that [one live server is enough to connect](bug-connect_after_swap_gets_the_old_graph.md).
It then stays with that graph, and never has the name confirmed.

**Fix.** None has been attempted. Such a client could have the name confirmed once the catalog's majority answers, and fail if it was misled.

**Test.** `python/tests/known_bugs/2-wrong-answers/server_that_missed_import_and_swap_gives_the_old_graph.py`, which is expected to fail.
With the argument `control` the server misses only the swap, and the client is refused.

**Cost.** None.

**Review.** An independent review reproduced it on real servers. That review has not been checked by another.
