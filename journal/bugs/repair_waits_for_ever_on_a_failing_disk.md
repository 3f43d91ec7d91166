# Repair waited for ever for a server that could not write

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** One of eight servers could not write to its disk but still answered, and another died. Its replicas and its seat went to the failing server,
and never arrived, while healthy spares were idle.

**Cause.** The leader passed over only servers that were silent or short of space. It never gave up a move, or a learner, on one that answered.

**Fix.** A server's greeting says whether its last trial write failed. The leader gives such a server no replica and no seat, cancels the moves to it, and takes
a learner's seat away. A disk may also fail only some files, so there are two more rules. A server that meets an error of its disk while a replica is moved to
it declines moves for ten seconds. And after three vain attempts to seat one server, the leader tries another, if there is one.

**Test.** python/tests/regressions/test_repair.py::test_a_dead_server_is_replaced_although_a_spare_cannot_write, for the whole folder, the graphs alone and the
catalog alone. Without the fix it waits in vain.

**Cost.** The greeting has one more byte at its end, which earlier releases ignore. One passing error during a move cancels the moves to that server, and delays
new ones by ten seconds.

**Review.** An independent review failed the spare's opens, reads, writes, renames, stats and listings under its graphs, and its writes under its catalog. The dead server was replaced
each time. It also ran servers of both releases together. It did not try a disk that hangs.
