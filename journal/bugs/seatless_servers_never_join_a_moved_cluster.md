# Servers without a seat never joined a moved cluster

**Status:** fixed

**Found by.** A tester of the latest fixes.

**How it showed.** Three of five members hung while the new history was begun. The two servers without a seat started later, and stayed out.

**Cause.** [The automatic restore](old_folders_of_a_grown_cluster_overrule_the_majority.md) had reached too few servers for those to follow it.

**Fix.** It [needs an answer from every member](moved_cluster_goes_on_from_its_shortest_log.md).

**Test.** `python/tests/regressions/test_copied_folders.py::test_a_moved_cluster_begins_no_history_while_members_hang` shows that rule. The case with seven servers was
played by hand, six times.

**Cost.** None of its own.

**Review.** A tester who had not seen the fix ran the first script, and the cluster was whole in all six turns. So it was after 23 more moves of seven servers under kills and pauses.
