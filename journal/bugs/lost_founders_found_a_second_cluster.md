# Three founders that lost their disks founded a second cluster

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** A cluster grew from three servers to five, and the first three lost their disks. They ran an empty, healthy cluster, and the two
survivors exited.

**Cause.** Founders asked only each other, and without a leader nobody told them of the cluster.

**Fix.** While there is no majority, every server claims a few of the servers on its roster at a time. A claim stops a founding, or undoes it if it
comes a moment late. The founders then wait for `shoal restore`, which also asks the servers that claimed them.

**Test.** python/tests/regressions/test_founding.py::test_founders_that_all_lost_their_disks_wait_for_a_restore. Without the fix the survivors exit.

**Cost.** Between the founding and the first claim, usually a fraction of a second, the founders report an empty, healthy cluster.

**Review.** An independent review let the claims arrive at six moments in and after the founding, and killed new clusters while they were founded.
Each recovered. But a founder that left the empty cluster before two others did then exited, taking them for a sign of a wrong folder. It now ignores
a cluster that it has left (test_a_founder_that_is_claimed_before_the_others_stays_in_its_old_cluster). One case is open:
founder_is_left_behind_in_an_empty_cluster.md.
