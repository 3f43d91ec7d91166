# One write that creates its nodes killed every server

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** 32 MB of edges with `create_missing` went to servers of 1 GB.

**Cause.** Placing and splitting take some 400 bytes for each new node, and only the rows of zeros were counted.

**Fix.** Those steps are charged once the look-up has shown how many nodes are new. See [the budget](../budget.md).

**Test.** `python/tests/regressions/test_budget.py::test_a_write_that_can_never_fit_is_refused_for_good[missing nodes]`. Without the fix it is not refused for good.

**Cost.** None beyond the budget's.

**Review.** An independent review found that the catalog's members were not charged for new nodes: one with a limit of 250 MiB reached 509 when larger servers took two writes of three million. A gateway now has each member reserve that memory (`test_a_small_member_of_the_catalog_is_not_given_more_new_nodes_than_it_can_settle`). So one small member refuses such a write for all.
