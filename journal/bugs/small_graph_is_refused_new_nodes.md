# A small graph on a very small server was refused new nodes

**Status:** fixed

**Found by.** A tester of the latest fixes.

**How it showed.** A graph that never had more than 3,000 nodes was refused new ones on servers of 30 and 100 MiB, for up to 46 s at a time.

**Cause.** [A fix](needed_member_is_killed_by_new_nodes.md) made a member that is short of memory refuse them, and overlooked [the promise to small
graphs](small_graph_is_refused_within_its_grant.md).

**Fix.** A member that has replicas, and whose lists and nodes take less than 16 MiB, refuses no write [to those graphs](member_with_a_tiny_graph_outgrows_memory.md) for the catalog's log.

**Test.** `python/tests/regressions/test_budget.py::test_a_small_graph_takes_new_nodes_on_a_server_with_no_memory_to_spare`.

**Cost.** Such a member can outgrow a very small limit, as it could before that fix.

**Review.** A tester who had not seen the fix reran the script at 30 and 100 MiB, and no write was refused.
The tester also showed the cost of the fix as first written: a needed member of 100 MiB that held a graph of 1,000 nodes passed 120 MiB while another graph was fed. With no replica it stayed at 83 MiB.
That is [fixed](member_with_a_tiny_graph_outgrows_memory.md).
