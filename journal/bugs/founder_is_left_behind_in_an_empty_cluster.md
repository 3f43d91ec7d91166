# A founder is left behind in a cluster that was founded by mistake

**Status:** fixed

**Found by.** This was not recorded. It came to light during the work on related bugs.

**How it showed.** Three founders lost their disks and founded an empty cluster while the other servers were down. One of the three was down when the
other two gave that cluster up. After `shoal restore` it exits, and asks for another folder. With a new folder it rejoins, and no data is at risk.

**Cause.** A server leaves a cluster only when a majority's catalog shows that the cluster has no graph, and the last founder has no majority to ask.

**Fix.** Before it exits, the server asks the other servers of its cluster whether they have left it, which their `lost-*` folders show. Each left only while the cluster had no graph. If those that
stay are no majority, it follows, and sets its files aside (`is_abandoned` in server/src/joining.rs).

**Test.** python/tests/regressions/test_founding.py::test_a_founder_that_was_down_follows_the_others_out_of_their_empty_cluster. Without the fix the server exits.

**Cost.** A new request between servers. If the operator has deleted the others' `lost-*` folders, the server exits as before.

**Review.** An independent review kept the first founder down in place of the last, and restored twice before it returned. It followed the others, and the cluster became healthy.
