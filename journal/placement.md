# Placement, and moving replicas

**The problem.** Every batch touches every partition, so the busiest server sets the pace. When a server dies, its reads
fall on those that share its partitions, and so does the copying that replaces it.

## Where replicas go

With 64 partitions on 64 servers, each with three replicas. The figures are arithmetic, not measurements:

| option | a dead server's load falls on | the worst of them then does | pairs of deaths that stop a partition, of 2,016 |
| --- | --- | --- | --- |
| Groups of three that share all (reasoned about) | 2 | 1.5 times its share | about 64 |
| `p`, `p+1`, `p+2` around a ring (reasoned about) | 4 | 1.33 | 128 |
| **`p`, `p+1`, `p+3`** | 6 | 1.17 | 192 |
| By hashing (reasoned about) | about 6 | uneven from the start: some servers get none, some seven | about 185 |

No two pairs of `0, 1, 3` are the same distance apart, so no two servers share two partitions. The last column is the price:
given two deaths at once, a partition stops one time in ten and not one in thirty. We took that because one slow or dead server
is the daily case, and two are a pause in service rather than a loss.

Partitions left over from whole rounds, and all later moves, go to the least loaded server that shares least with the other
replicas. Load is counted in replicas: the partitioner has made those alike. Racks are not known, and are the first thing to add.

## Moving one

A partition has no leader and no log of its own, so there is nothing to run a change of members *in*. The catalog's order
has to do.

| option | why, or why not |
| --- | --- |
| Swap at once, and let the new replica catch up (reasoned about) | A write on the old replica and one other is then on one disk. |
| Swap when the new one reports that it has caught up (reasoned about) | The same, for the writes committed while that report is on its way. |
| Stop writes to the partition for the swap (reasoned about) | Safe, but nearly every write touches it. |
| Three of four during the move (reasoned about) | Safe, but when the old replica is dead, which is the usual reason, every write waits for the server that is busy copying. |
| **A majority of the old set and of the new** | The two replicas that stay are enough by themselves. The new one need only hold what came before the move began, which is a fixed goal. |

A property test keeps every server's disk, and interleaves stores, late and repeated commits, wipes and moves. It demands that
an acknowledged write is on two replicas after every step. With the second majority taken out, it fails within 100 cases.

## Who decides

The leader probes servers and writes only *changes* of silence into the catalog, so a new leader carries on the same count of
five minutes. The planner is a pure function of the catalog's state and remembers nothing. It gives up nobody while half the
servers are silent: cut off with four others, a leader would otherwise move 64 partitions onto five disks.

A server that returns after being replaced is an empty server, and gets a share like any other.

## What we got wrong

A test that replaced all three founders of a cluster, and then restarted the three newcomers, hung. They elected a leader, since
Raft keeps its members' addresses. But their mirrors asked only the founding list where the catalog was. Each server now keeps
the roster in its folder.

Deriving a cluster's identity from that list would have been simplest (reasoned about). But two clusters in turn on the same addresses would then take
each other's folders, which is just what happens on a laptop. It is drawn at random when the cluster is founded.
