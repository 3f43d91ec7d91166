# A batch copied a hub's waiting edges for each seed, and killed its server

**Status:** fixed

**Found by.** A tester of [what waits for the clock](../waiting.md).

**How it showed.** A device had 100,000 edges without times ahead of the clock. A batch of 1,024 seeds took 1.3 GiB.

**Cause.** Each subgraph collected the list's waiting entries for itself.

**Fix.** The subgraphs of a read share them.

**Test.** `regressions/test_waiting_feeds.py::test_the_subgraphs_of_a_batch_share_a_hubs_waiting_edges`.

**Cost.** A read as of a time after the clock still walks those entries once for each chunk of its nodes.
