# An ingest stopped for good at a node that was about to go idle

**Status:** fixed

**Found by.** A tester.

**How it showed.** With `--drop-idle` and rows without times beside edges, every run was refused at the same edge, and told to split its write.

**Cause.** An edge and the first rows that it brings along are one record to the ingest, but several to the server, which refuses a sequence in which a node may go idle part way.

**Fix.** When halving has left such an edge alone, it is sent as a plain write, in which the rows get the edge's time too. That needs nothing new of the servers.

**Test.** `regressions/test_undated_rows.py::test_a_node_that_pays_just_before_it_would_go_idle_is_kept`, with and without feeds.

**Cost.** None.
