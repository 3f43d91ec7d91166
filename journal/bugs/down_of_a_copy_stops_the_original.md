# `shoal down` of a copied folder stopped the original cluster

**Status:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** A local cluster's folder was copied as a backup. `shoal down --dir` of the copy stopped the running original.

**Cause.** The servers are found by the paths in the folder's `cluster.json`, which were still the original's.

**Fix.** A server whose data is in another folder that exists is left alone.

**Test.** `python/tests/regressions/test_backups.py::test_stopping_a_copy_of_a_local_cluster_leaves_the_original_running`.

**Cost.** None.

**Review.** A tester who had not seen the fix stopped a copy before and after a failed `shoal up` of it, and the original kept running. A cluster was still stopped
through a link to its folder, and after its folder had been moved.
