# A needed member that held a tiny graph outgrew its memory

**Status:** fixed

**Found by.** A tester of the latest fixes.

**How it showed.** A member of 100 MiB held a graph of 1,000 nodes while another was fed new nodes. It refused nothing, and passed 120 MiB.

**Cause.** [A fix](small_graph_is_refused_new_nodes.md) waived the refusal for any member whose own replicas were small.

**Fix.** It is waived only for writes to a graph of which that member has a replica.

**Test.** `python/tests/regressions/test_budget.py::test_new_nodes_are_refused_while_the_catalog_needs_a_member_that_is_short`, with a tiny graph.

**Cost.** None.

**Review.** A tester who had not seen the fix reran the first script, which passed, and fed a graph of which the small members held nearly empty partitions. Its writes were refused before they reached their limit.
