# Placement, and moving replicas

**The problem.** Every batch touches every partition, so the busiest server sets the pace. Replicas must be spread so that load can
go wherever there is room, and so that a rack can fail. But each pair of servers that share a partition is a pair whose joint loss stops every batch.

**The decision.** There are as many *copysets* (sets of three servers) as servers, chosen at random across zones. The default stays at one
partition for each server.

**The result.** Load spreads as evenly as with 1,024 scattered partitions, at an eighth of their fatal pairs.

## Where replicas go

We expected to need several partitions for each server. So we first computed, for 64 servers, the busiest server's load over the mean when
readers choose replicas well (`cargo run -p shoal-catalog --example placement`; raw figures in `git show f4dec0a:benchmarks/placement/spread.csv`).
This is arithmetic about what a placement allows, and not a measurement of what clients achieve.

| placement | fatal pairs, of 2,016 | peers of a server | one server dead | four neighbors at a quarter of the speed | speeds from 1 to 2, worst of 200 |
| --- | --- | --- | --- | --- | --- |
| ring of `p`, `p+1`, `p+2` | 128 | 4 | 1.00 | 1.91 | 1.05 |
| ring of `p`, `p+1`, `p+3`, as before | 192 | 6 | 1.00 | 1.27 | 1.02 |
| **64 random copysets, with or without four zones** | 192 | 6 | 1.00 | 1.00 | 1.00 |
| 256 partitions in those copysets | 192 | 6 | 1.00 | 1.00 | 1.00 |
| 256 partitions, scattered | 646 | 20 | 1.00 | 1.00 | 1.00 |
| 1,024 partitions, scattered | 1,618 | 51 | 1.00 | 1.00 | 1.00 |

Our guess was wrong twice. More partitions buy no balance: six peers are enough if the peers' peers are different servers, because load is
passed on. And the ring was not what made the busiest server send 1.5 times the mean, since it allows 1.02 on unequal machines. Its only real
weakness is neighbors that are slow together, which is what a rack is. The rest was the client's choice of replica.

Given two deaths at once, reads stop one time in ten with 192 fatal pairs, and eight times in ten with 1,618. With zones, both deaths must also be in
different zones. A rebuild gains less from scattering than it seems to. A server that comes back empty is limited by its own link and disk, and
already reads from six peers. Only a server that is given up is rebuilt faster, on twelve servers in place of three.

`first_placement.rs` starts from the ring, which is exactly even, and swaps servers between copysets, which keeps it even. A swap stays unless it puts
two servers of one zone together, or makes two servers meet twice. Server `p` keeps partition `p`, so a trainer beside it knows its home. With
more partitions than servers, consecutive ones share a copyset, so a host still holds three contiguous parts of the graph.

## How many partitions

Growing from 64 servers in four zones, with every planned move carried out:

| servers | busiest and fullest over the mean, 64 partitions | with 256 | fatal pairs, 64 and 256 partitions |
| --- | --- | --- | --- |
| 72 | 1.00, 1.12 | 1.00, 1.03 | 192, 350 |
| 96 | 1.00, 1.50 | 1.00, 1.00 | 192, 625 |
| 128 | 1.00, 1.33 | 1.00, 1.00 | 192, 721 |
| 192 | 1.20, 2.00 | 1.00, 1.00 | 192, 765 |
| 256 | 1.34, 1.33 | 1.00, 1.00 | 192, 768 |

By this arithmetic, one partition for each server already lets reads double. [Measured](../benchmarks/full-size/scaling) from 8 servers to 16, they rose only 1.4 to 1.65 times. More partitions give finer steps of memory and further growth. They cost a part for each
partition in every write, a piece for each in every call, and more fatal pairs once replicas have moved. So they are for users who ask.
The planner moves a replica only to a server with two fewer, and never into a zone that has the partition, so it can stop short: at 192 servers a few stay empty.

Zones are kept apart until that would give a server twice the mean. Without that limit, one server in a third zone would be handed the whole graph.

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
