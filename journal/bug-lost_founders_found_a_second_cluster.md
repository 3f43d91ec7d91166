# Three founders that lost their disks founded a second cluster

**Status:** fixed

**How it showed.** A cluster grew from three servers to five, and the first three lost their disks. They ran an empty, healthy cluster, and the two
survivors exited.

**Cause.** Founders asked only each other, and without a leader nobody told them of the cluster.

**Fix.** While there is no majority, every server claims a few of the servers on its roster at a time. A claim stops a founding, or undoes it if it
comes a moment late. The founders then wait for `shoal restore`, which also asks the servers that claimed them.

**Test.** python/tests/regressions/test_founding.py::test_founders_that_all_lost_their_disks_wait_for_a_restore. Without the fix the survivors exit.

**Cost.** Between the founding and the first claim, usually a fraction of a second, the founders report an empty, healthy cluster.

**Review.** Not yet reviewed.
