# A founder is left behind in a cluster that was founded by mistake

**Status:** open

**How it showed.** Three founders lost their disks and founded an empty cluster while the other servers were down. One of the three was down when the
other two gave that cluster up. After `shoal restore` it exits, and asks for another folder. With a new folder it rejoins, and no data is at risk.

**Cause.** A server leaves a cluster only when a majority's catalog shows that the cluster has no graph, and the last founder has no majority to ask.

**Fix.** None yet. Its own log could be consulted, but that may be older than an import, and a server would then leave a cluster that is in use.

**Test.** python/tests/known_bugs/5-hangs-and-failed-calls/founder_is_left_behind_in_an_empty_cluster.py

**Cost.** None.

**Review.** An independent review found it.
