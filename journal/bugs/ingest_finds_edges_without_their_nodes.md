# An ingest found a new file of edges without the nodes that had come before it

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** A producer published a day's nodes and then its edges while an ingest was opening the older nodes. The ingest stopped at an unknown node, and so did
every later run. With `--create-missing` and times, the nodes got rows of zeros instead, and their real rows came late.

**Cause.** The ingest listed the nodes, read through their files, and only then listed the edges.

**Fix.** Both tables are listed before any file is opened, and again until the nodes are the same before and after the edges (`files::find_together`).

**Test.** `test_ingests.py::test_an_ingest_finds_no_edges_without_the_nodes_that_came_before_them`.

**Cost.** The folder of nodes is listed twice.

**Review.** A tester who had not seen the fix reran the case, which failed before the fix and now passes, with and without times. An ingest was then run 22 times while
a producer published 1,644 pairs of files. No run failed, and every row and edge was right.
