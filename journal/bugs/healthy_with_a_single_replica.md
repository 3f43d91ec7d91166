# The status was healthy while partitions had one replica

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** A cluster grew from one server to three. Between two moves the status was healthy and listed no problem, while most partitions still had a
single replica.

**Cause.** Health looked at the replicas that existed, and not at those that were missing.

**Fix.** The cluster is not healthy while a partition has fewer replicas than three, or than there are serving servers that answer. The status says how many
such partitions there are.

**Test.** python/tests/regressions/test_repair.py::test_a_growing_cluster_is_healthy_only_with_three_replicas. Without the fix the first healthy status has
partitions with fewer.

**Cost.** A growing cluster is healthy later.

**Review.** An independent review ran the original script, saw the test fail on the earlier release, and found that a cluster of both releases is healthy at every step of an upgrade.
