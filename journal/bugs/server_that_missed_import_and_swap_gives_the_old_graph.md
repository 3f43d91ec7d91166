# A server that missed both an import and a swap gives new clients the old graph

**Status:** fixed

**Found by.** This was not recorded. It came to light during the work on related bugs.

**How it showed.** One of three servers was cut off from the others. A second graph was imported and swapped in, and then the other two were paused. A new client got the old graph.
It could not read while it reached only one replica. Once the cluster was healthy again it read the old graph's rows, with a lag of 0.1 s and no error.

**Cause.** A client takes the word of a single server that knows of only one graph, so that [one live server is enough to connect](connect_after_swap_gets_the_old_graph.md).
It then stays with that graph, and never has the name confirmed.

**Fix.** Such a client knows that its graph is only a guess (`Proof::Guess`). It asks again, and accepts only a confirmed answer or that of half of the members, before it sends a gRPC call,
hands over a read's result or `UnknownNode`, connects to the string ids or is pickled (`Cluster::confirm_name`). One confirmation is enough. If the name is another graph's, every call raises `OtherHistory`.
The client cannot move to the new graph, since its caller may already have used its `dim`. Only `shoal export` goes on without a confirmation, once its `--patience` is over, and warns, since it must be able to
rescue a graph whose catalog is lost for good.

**Test.** `python/tests/regressions/test_names_and_histories.py::test_a_client_that_only_guessed_its_graph_has_the_name_confirmed`. Without the fix the client sends its write to the old graph.
The script could not accept the fix, since it allowed an error only from `connect`. Its read now raises `OtherHistory`. The test plays the same steps, with more kinds of call, and also without the swap.

**Cost.** Availability, with five servers or more: a client that connects while it can reach fewer than half of the catalog's members cannot read until it has reached half, even from a partition that has its
majority. Nothing that it can learn tells that from this bug. Clients that were connected before, and their pickles, go on reading. A client that guessed rightly also gets `OtherHistory` if a swap comes before its first confirmation.

**Review.** An independent review found the test as strict as the script: it has the same cut, swap and pause, and where the script took any error from `connect` or a row of the new graph, it demands
`OtherHistory` of every call. It agrees that the cost cannot be avoided while a swap may pass servers that are cut off, and added it to docs/faults.md. It found two faults, and fixed both. An export gave up on the name after 10 s,
and wrote the old graph although the catalog was back within its patience (`test_an_export_takes_no_guess_if_the_catalog_returns_within_its_patience`). And if the guessed graph was dropped, its client
timed out and blamed the catalog (`test_a_client_that_only_guessed_its_graph_is_told_that_it_was_dropped`). `dim` and `history` still describe the guessed graph, and a client of 3343da7 is not protected.
