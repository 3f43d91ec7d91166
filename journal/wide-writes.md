# Writes in a cluster of hundreds: relays, several gateways and a tree of mirrors

**The problem.** On 248 separate machines of one core, an acknowledgement took 5.5 s with no reads at all. Beside reads, 33,000 of 200,000 edges a second got through.

**The decision.** A gateway sends each round through about the root of N relays. Writers are spread over as many gateways as their load needs, away from the catalog's members. Mirrors feed each other, with differences.

**The result.** On one machine with 256 servers, 100 writes a second took a third of a core at each of three gateways, and a ninth at the catalog's leader. This entry has no run on separate machines.

## The roofline

A core of those machines handles 5,000 small calls or 220 MB a second. A write has 2,000 edges and 210 rows of 256 bytes, and with a partition for each of N servers it has a part for nearly all.

| for 100 writes a second | 248 servers | 1,000 |
| --- | --- | --- |
| a round of look-ups and one of stores, called directly: 1.4 N calls | 70 ms of a core | 280 ms |
| the same through relays: twice the root of N | 6 ms | 13 ms |
| bytes through the gateways: the write, its look-up and three copies of its parts, about 0.5 MB | 0.23 cores | 0.3 cores |
| splitting and waiting, at 15 µs for each part, as measured before | 0.4 cores | 1.5 cores |
| 40 updates a second for every mirror, from four members | 0.5 cores each | 2 cores each |
| syncs at a server | one for each round of each gateway | the same |

So one gateway could not do it at any spacing of its rounds, and more gateways alone would not help, since each must make all the calls. The calls need a second level, and the bytes need several gateways.

## What changed

- **Relays** (`gateway/relays.rs`, `replicas/relaying.rs`). A round of over 24 calls goes through one server of each group. A relay answers in installments. Had it waited for its whole group, one slow server would have
  made sixteen slow, and a majority could no longer have hidden it. A relay that fails costs one of three copies, and its questions go to a second relay and then directly.
- **Gateways by load** (`gateway/choice.rs`). A second gateway used to come at 3,000 writes a second, whatever their size. It now comes at 0.3 of the first one's threads, by an estimate from bytes and partitions.
  A client that has left a silent gateway still follows the hints that name others.
- **Spacing by cost.** The gap after a round grows with its calls, with the number of gateways and with how slowly the relays answer. Epochs are up to 80 ms apart, and not 25.
- **A tree of mirrors** (`catalog/tree.rs`). The members feed 32, and each mirror feeds eight. A confirmation is passed on as durations, just as a member passes it on, so `lag` includes the way.
  With 96 servers, a mirror's longest wait for an epoch was 0.09 s, 0.20 s when its parent was paused, and 0.10 s when it was killed.
- **Differences.** A pin, a move and a restart among 200 servers took over 8,000 bytes of an update, and take under 400. The table of cut epochs, with an entry for each partition, went with nearly every update. A mirror now works it out.
  Pins stay in the layout, since they no longer cost its bytes.
- **Sets.** A thousand receipts take under 150 bytes. They have a bitmap for each incarnation. One bitmap with the layout's version would have needed a new rule about restarts, and this needs none.
- **A write outlasts a move** (`catalog/src/replaced.rs`) if the replicas that stay have it, so nothing is stored again. Our first idea was to judge it by the present placement, less the new server. But then a commit that a move
  had caused to be refused could be accepted once the move was cancelled, after its writer had been told that nothing was written. So it must be durable under every placement since its own.
- **Counts of superseded rows** took a call to every server for each write, found in time that grew with the square of the servers. They now share rounds.

## Measured

Real processes on one machine, each tied to one core, without TLS, with a partition for each server and each sync replaced by a sleep of 1 ms. These are single runs of 6 to 18 s. Other work kept the machine's load between 100 and 250, so
trust the counts, and not the times. "Before" is 9dd12732. The changes were measured only together.

| 100 writes a second | 32, before | 32 | 128, before | 128 | 256 |
| --- | --- | --- | --- | --- | --- |
| busiest server: CPU ms a write | 3.2 | 2.6 | 4.5 | 2.9 | 3.4 |
| its sends a write | 30 | 11 | 34 | 16 | 15 |
| the leader: CPU ms a write | 3.2 | 1.0 | 4.5 | 1.2 | 1.2 |
| all servers: syncs a write | 8.4 | 7.1 | 44 | 35 | 82 |
| all servers: CPU ms a write, with what they use when idle | 16.5 | 16.0 | 47 | 49 | 88 |
| all servers: MB sent a second | 32 | 45 | 44 | 70 | 83 |
| acknowledged in, median and p99, ms | 51, 88 | 66, 107 | 568, 1,765 | 181, 406 | 497, 1,176 |

The last two columns of this design are from bc06d629, before frames of HTTP/2 grew from 16 to 64 KiB. Each frame takes a system call, and that was most of a gateway's sends. Two later runs of 256 servers got only 6.4 and 7 of the
nine cores that they need, and carried 25 and 73 writes a second.

**The price** is that parts cross the network twice, and that an acknowledgement in a cluster of 25 to 100 takes some tens of milliseconds longer. The cluster's total CPU does not fall. It is spread.

32 servers carried a million edges a second through five gateways, in 108 ms at the median and 245 at p99. With 64 servers, pausing the gateway or a zone for 4 s failed no write, and the slowest took 0.94 s.

## What we did not do, and wrong guesses

- **Merging a round's writes into one part** for each partition would change what the log names, and tie the writes' fates together. A round already had one call, one sync and one receipt for each server.
- **A future for each write and server stays.** We expected it to stand out in a gateway's profile. It does not: copying bytes has 12%, and no other function has 4%. A rewrite might save a third.
- **Giving up on a relay after a fixed second** (bc06d629) sent every question again, directly, just when all servers were slow. Its patience now follows its usual waits. See [write-overload.md](write-overload.md).
- **A collapse that was not one.** At 500 writes a second, 256 servers seemed to carry none. Our script counted only writes that were *due* after its warm-up, and the writers were still behind that.
- **Fewer rounds in a small cluster.** Eight servers took 1.14 cores for the reference writes, and 0.61 for as many writes of 20 edges. Half as many rounds could thus save at most 0.3 cores, and would double the time to an acknowledgement.
