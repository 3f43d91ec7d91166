# Greetings kept a large cluster from electing a leader

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** Three of five members were paused for ten seconds, among 192 servers on two cores. No leader was elected afterwards.

**Cause.** Without a majority, every server greeted every other once a second, to learn of a restore.

**Fix.** A server calls five others at a time, and pauses in proportion to the cluster's size, so that all together make about five hundred calls a
second (server/src/claims.rs). A restored cluster's leader tells every server of the restore in its probes. A server that waits to start repeats its
greetings more seldom in a larger cluster.

**Test.** python/tests/regressions/test_founding.py::test_servers_without_a_majority_do_not_greet_everyone_each_second. Without the fix it counts
several times the limit.

**Cost.** None.

**Review.** An independent review read the change and ran the original script once. It tried no variants.
