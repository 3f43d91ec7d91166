# A finished import failed when it was run again on a larger cluster

**Status:** fixed

**Found by.** A tester.

**How it showed.** It said that the cluster held another graph.

**Cause.** The default number of partitions was chosen anew.

**Fix.** It is that of the committed graph.

**Test.** `regressions/test_proofs.py`: `test_a_finished_import_succeeds_again_after_a_change`.

**Cost.** None.
