# Replication: one Raft group, and partitions without leaders

**The problem.** A write spans many partitions and must appear on all at once, while reads should use every replica and never wait for an election.

**The decision.** Store a write's data on a majority of each partition's replicas, and then commit only its name in one Raft group.

**The result.** The group carries 180 bytes a write, and partitions need no leader. The price is that a restarted member must hear from more than a majority.

## Background

A write touches up to 64 partitions of three replicas each. It must be on two disks of each, appear on all at once, and
survive a server that returns with an old disk. Reads should use all three replicas, and never wait for an election.

This was decided before any code, and written down afterwards. Only the last option was built.

| option | why, or why not |
| --- | --- |
| A Raft group for each partition (reasoned about) | A write across partitions still needs one order, so it is ordered twice. A paused leader stalls its partition, and nearly every batch touches every partition. And 64 groups would each need guarding against old disks. |
| All data through one Raft group (reasoned about) | Simple, but every byte passes one leader and lands on five disks that do not serve it. |
| etcd for the order (reasoned about) | A second service to install, and its members vote on an old disk as on a new one. |
| **Store the parts on a majority, then name them in one Raft group** | The group carries 180 bytes a write ([epochs.md](epochs.md)). A replica is a function of that log, so every kind of return is one case ([catch-up.md](catch-up.md)). |

The price is a gap between storing and naming. A replica may give its receipt and lose its disk before the commit. So each start of a server is
a new *incarnation*, and the catalog refuses a commit that counts an earlier one's receipt. `make model-check` explores that.

## A member that may have forgotten

Raft assumes that a disk never goes back, and no member can tell a restored image from a restart. So at every start a member asks enough of the
others to meet any majority that it may have been in, and takes their best vote and log as its floor. Fewer checks would do if we trusted a
folder that looks untouched, but an image of a whole disk looks just so.

Hearing the others is not enough. The leader may still hold an acknowledgement that its giver has forgotten, and complete a majority with it later.
`replication/src/token.rs` voids such answers. Without it, the simulation loses a command in its first seed.

The price is in restarts: a member of three needs both others, and one of five needs three. That is why
[faults.md](../docs/faults.md) asks for five servers.
