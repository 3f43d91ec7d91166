# Readers: few partitions, many copies

**The problem.** 248 machines of one core made 120 batches a second, where 64 made 109. With one partition for each server, a batch calls 0.42 of all servers in each of five
rounds: 173 calls on 64, and 620 on 248. Its CPU time went from 202 to 599 ms, which is 0.9 ms for each further call. Doubling a cluster without a new import had the same fault.

**The decision.** The number of partitions follows the graph's size (24 at least, and one for each server at most). Every server is filled to three replicas with *readers*, which do
not vote. [docs/readers.md](../docs/readers.md) has the rules.

**The result.** On one machine, with 24 partitions, a batch of 256 seeds made 59 calls on 64 servers and 63 on 96. One of 1,024 seeds made 80 on 32 servers, where a partition
for each had made 100 on 32 and 537 on 256. That machine was too busy for rates. The simulator, below, expects 3.9 times the batches from 248 servers as from 64.

## What a reader may say

The fifth promise says that a read fails if a partition has no reachable majority, even if one replica could answer. So a reader supplies bytes and offers epochs, and is never a witness.

| option | calls to confirm | why not |
| --- | --- | --- |
| **only voters are witnesses** | two for each set of voters: 16 | chosen |
| a reader passes on that it has just heard from two voters | none | Reasoned about. A client that is cut off from the voters would get an answer, which changes the promise. |
| a majority of all replicas | half of the cluster | That is the cost that readers were to remove. |

Voters are gathered three to a server, so 24 partitions have 24 voting servers and not 72. That cuts the calls to confirm, a gateway's calls and the pairs of servers that stop
every batch, each to a third. The first hop is small, and goes to a voter, which so confirms for free. The look-up does not, since it chooses the epoch, and a voter's would make every reader hurry.

What is left is a limit: each voter answers two small calls for every three batches of the whole cluster. On one-core machines that is a quarter of a core at 248 machines, and all of it at about 1,000.

## How readers get their writes

They fetch, with the code by which a voter fetches a part that it missed. A gateway knows nothing of them. All of the following was reasoned about, and only the result was built.

- Fetching each epoch from a voter would cost a voter 28 readers times 3 partitions times up to 100 epochs a second, over three voters. So readers form a tree with four children each, and fetch ten times a second.
- Timers of their own would add up along the tree, and leave each reader at another epoch, so that batches wait. So all stop at the last epoch before each tenth of a second of *catalog* time, and a parent holds its child's call until it has the parts.
- A read that needs a later epoch wakes the reader, and that wakes its parent. A client therefore sees its own write with no delay but the calls.

With 20 writes a second on 32 servers, a reader made 26 sends and 28 syncs a second, and a voter 30 and 25.

## Which partitions a server takes

The first design gave many servers the very same three partitions (commit e0d136b7), since that needs the fewest calls. That was a wrong guess. Eight servers of unequal speed differ by a
tenth as a group, no work can leave a group, and every batch waits for the slowest. Overlapping bands let work shift around the whole ring.

The table is from the scheduler's simulator (`readers-64`, `readers-248`, `one-core-64`, `one-core-248`), with speeds that differ by up to twice, and one to four seeds. It does not model the readers' writes.

| batches/s | 64 servers | 248 servers | calls |
| --- | --- | --- | --- |
| one partition for each server | 150 | 260, with failed reads | 165, 651 |
| separate bands; a client keeps to 6 replicas | 136 | 598 | 74, 70 |
| overlapping bands | 168 | 606 | 77, 78 |
| and a busy server's price rises by 0.2 for each call, not 0.05 | 178 | 689 | 74, 77 |
| the same, keeping to 12 | 177 | 674 | 75, 80 |
| the same, keeping to 3 | not run | 707 | 74 |

With separate bands, neither a steeper price (123), nor more replicas to choose from (129 to 154), nor smaller calls (128) helped much, which is how the cause was found. We took 0.25 and four replicas.
With separate bands the simulator made 1,971 batches a second on 1,000 servers, and one read failed at the start because two voters were overloaded.

Filling all spare memory was not built. Every replica applies its partition's writes, so a server that held everything would spend over half a core on 200,000 edges a second. And servers that share a machine each see all of its memory.

## Failures

- A partition without a majority waited five minutes. A move is safe at any time, since it ends only when its target has every committed write. So it now begins after a hundredth of `--replace-after`, and a reader, which has nothing to copy, is preferred.
- Growing from 64 servers to 96 with 256 partitions raised the pairs that stop every batch from 192 to 620. Preferring a move that adds no pair gave 394. The rest came from old servers that took
  replicas from each other while the new ones were busy copying. Without that it is at most 288. With fewer partitions than servers, growth moves no voter at all.
- With two voters of a partition killed among 96 servers, reads and writes stopped for 6.6 to 8.5 s in four runs. Three of those go to noticing the silence, and three to waiting for a restart.
- With one of four zones paused, on a machine loaded sevenfold, reads failed in two runs of three. A round calls few servers, so each of the five found another paused one, and waited for it.
  Now a read that has met a silent server keeps to those that have answered it. In the simulator (`readers-zone-paused`, three seeds) failed reads went from 21 to none, and p99 from 3.3 to 1.9 s.
  In the one run of real servers since, no read failed, and the slowest took 1.1 s.
- Spreading a dead server's replicas over more servers was not built. It has three, and each is either replaced by a reader or copied to a server of its own.
