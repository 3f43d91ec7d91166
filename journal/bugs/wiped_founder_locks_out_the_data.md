# A wiped founder made the servers with the data exit

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** After a stop of all, the only founder started first, on an empty disk, and founded a new cluster. The four servers with the data
exited, and advised empty folders.

**Cause.** A starting server asked only its `--cluster` list, and exited on one server's word.

**Fix.** It also asks its saved roster, and exits only if two servers show that it is meant to be one of them (server/src/joining.rs). A founder that
starts while all others are down cannot know of them, so it does found a cluster. It gives that up when it is first claimed, unless a graph has been
imported meanwhile; then both clusters keep their data. No message advises emptying a folder.

**Test.** python/tests/regressions/test_founding.py::test_a_founder_that_started_alone_gives_up_its_empty_cluster, and
test_a_second_cluster_that_has_a_graph_keeps_it_and_so_does_the_first. Without the fix the servers with the data exit.

**Cost.** A server with the wrong folder now waits and warns in some cases where it used to exit, such as in a cluster of two. A new cluster without a
graph joins an old one of the same `--cluster-name` that still has its addresses on its roster.

**Review.** An independent review had two clusters without a graph claim the same server, which then exited. It now stays in the older cluster, and
never returns to one that it has left. In the middle of an upgrade, the founder kept the empty cluster's newer format version, and so refused the
servers of the earlier release. It now forgets that version as it leaves (restore/change.rs).
