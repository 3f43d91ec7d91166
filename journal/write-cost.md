# What a write costs: rounds, and one gateway

**The problem.** Every write calls nearly every server, so 100 writes a second took a fifth of the batches.

**The decision.** Send small writes through one gateway, which combines their calls to each server.

**The result.** With 64 servers, each gets 28 calls a second in place of 140. Writes still cost 10 to 12% of the batches, against an aim of 10%.

## Background

A write of 2,000 edges touches every partition. At 100 writes a second, every server had 100 stores,
100 syncs and 40 look-ups a second, however many servers there were, each for a few kilobytes. On M the writes took a
fifth of the batches. With 64 servers on one busy machine they fell seconds behind: that is 6,400 syncs a second on one
disk, and 9.4 cores. The profile had no peak. It was wake-ups, system calls and cold caches, so the count had to fall.

The timers and the single gateway described here have since changed: see [small-writes.md](small-writes.md).

Figures on M are in `git show f4dec0a:benchmarks/writes/README.md`, and predate 951aaae. The others here are single short runs on a shared
machine, and only hints.

## Options

| | calls to each of 64 servers a second | |
| --- | --- | --- |
| each write through any gateway | 140 | 9.4 cores; acknowledged in 38 ms, p99 67 |
| rounds at each gateway (reasoned about) | 140 | a gateway has 1.5 writes a second, so nothing to gather |
| **rounds, and one gateway for all small writes** | 28 | 5.1 cores, or 3.9 with two workers; 60 ms, p99 101 |
| relays that each gather for eight partitions (reasoned about) | 40 | no hot server, but a further hop and a further way to fail |
| the third copy only fetched, later (reasoned about) | 107, and the fetches | one slow server would then delay every write |

In a round (`gateway/rounds.rs`) each server gets the questions of all waiting writes as one. We did not merge the
writes themselves, since a write to a dead partition must not hold up the rest. Rounds are 40 ms apart, or 0.8 ms for
each server if that is more. A write that is alone never waits. Writes over 256 KiB are still spread, and so are all
writes for ten seconds after a gateway has had 32 MiB in flight.

**The price** is about 15 ms at the median and 40 ms at p99, and one server that does more than the others.

## Which gateway: a wrong guess

First the turn passed every 32 epochs (5bfdc2e, removed by 2507373), so that no server would be hot for long. It was
fine on one machine. On 64 separate machines under full load a write took 1.5 s, and a third of the edges got through.
Links that had been idle took up to seconds to wake, and each turn began with 63 of them. We changed four things at
once, the last two from reading the code, so we cannot say what each gave.

- The gateway is the catalog's leader, and stays. Every write needs that server anyway, and its commit is local.
- Its writes count towards how busy it tells readers that it is, so they lean on other replicas.
- It remembers the nodes that it created. A writer that is behind names them before any replica has applied them, and
  would pay two more round trips for that, which put it further behind.
- A client sends a second copy of a write after three times the usual wait. At a fixed 700 ms it would send such a
  write three times.

That was not enough. The round trip was 13 ms and each step still took 300: the gateway's threads were runnable, and
waiting behind twenty readers. Shares are by the thread, so readers went from 5 steps nicer to as many as 14. We had looked at
the network first. [full-size.md](full-size.md) has the rest, and the final figures.

## The runtime

Share of 16 busy cores that the servers' runtimes took, on a graph a fifth of M, one run of 7 s each:

| workers | rounds | also | share | acknowledged, p50 and p99 |
| --- | --- | --- | --- | --- |
| 8 | 20 ms | | 10.7% | 66, 151 ms |
| 2 | 20 ms | | 10.9% | 75, 279 |
| 1 | 20 ms | | 8.0% | 100, 446 |
| 1 | 40 ms | | 7.4% | 90, 170 |
| **2** | **40 ms** | **time slices of 0.3 ms** | 8.6% | 68, 120 |
| 1 | 40 ms | the same slices | 7.5% | 111, 264 |
| 1 | 40 ms | applying and looking up on the worker | 6.9% | 122, 317 |

One worker is cheapest, but the gateway then queues behind itself. Applying on the worker saves little, and a page
fault there would stop heartbeats. mimalloc saved nothing with 64 servers (4.3 cores against 3.9) and took 6.4 GB in
place of 1.4. Idle lines between servers were each pinged once a second, which at 64 servers would have been more
messages than the rounds left, so they now hang up.

**What is left.** On M the writes still cost 10 to 12%. Of the runtimes' time, a tenth is appending to lists, which is
cache misses, and a tenth is page faults. The allocator has 8%, syncs 6%, and the rest is spread over tokio, HTTP/2 and
the kernel. Compaction adds about 2% of the machine. Rounds further apart would save a little more, but not within 150 ms.

## A second try, which did not reach 10%

With the writes on, the servers' runtimes and the writer took 1.9 of 16 cores, and 0.3 when idle. That alone explains the
cost, so reads of a written graph are not what is slow. Each figure below is from one profile of 10 s, in thousandths of a core.

| tried | before | after | |
| --- | --- | --- | --- |
| arrays in parts and checkpoints copied whole, not as varints (6a2c231) | about 95 | about 10 | kept. A checkpoint has 8 bytes an entry in place of 7 |
| appending a group of entries at a time, with prefetches for writing (a4c4e99, removed by 85381be) | 157 | 133 | too little to trust, for more `unsafe` |
| [settling](settling.md), which is for memory | 0 | 50 | kept |

We guessed that appends waited for lines that readers on other cores held. But two thirds of their time was in the
prefetches themselves, which points to misses in the TLB, and those are dear in a virtual machine.

The cost was 11.3 to 12.3% afterwards, and 10.4 to 14.8% before, in alternating runs (`git show f4dec0a:benchmarks/writes/README.md`): no gain that can be shown.
About half of what is left is gRPC and Raft, with their system calls and wake-ups. Raft's messages are each a call of
their own. Putting them on a line, as questions between replicas are, is the next thing to try.

## A leader that is stopped

A rolling restart used to stall writes for an election timeout. The leader now hands over first
(`replication/src/handover.rs`). Raft's own transfer needed two additions. It lets an heir stand that has not caught
up, so such an heir declines. And it skips the pre-vote, which is where a candidate learns the voters' seals, so their
votes would not count. The heir therefore knocks at each voter first.

With five servers under the load of S, the slowest write took 78, 105 and 183 ms when the leader got SIGTERM, and 915,
952 and 1,022 ms when it was killed, in alternating runs. 1,000 simulated storms in which leaders keep handing over lost
nothing. Without the knock, the test of a rolling restart fails.

## A leader that is cut off

With the leader cut off, a write once waited 6.3 s at full size (`git show f4dec0a:benchmarks/first-full-size/README.md`), and 2.9 s in [the audit](audit.md). The limit is 3 s,
and the election takes one. We took these for one problem, and they were two.

**Writes scattered.** Each overdue write chose its second server at random, and new writes went on trying the silent one first. So for some seconds there
were no rounds: every gateway called every server, over connections that it had yet to make, just as the catalog needed its cores. Now a silent gateway is left by all of a process's writes at
once, for a stand-in that every process agrees on (`client/src/route.rs`). A process's first writes go there too. The price is that if this one server is
cut off, every new writer's first write waits 0.7 s, and not one writer's in 64.

The longest wait of any write, in seconds, at each cut. Servers had network namespaces on one machine, with 10,000 edges a second and four trainers. Each row is one run of each.

| servers | at random | together |
| --- | --- | --- |
| 24 | 1.2, 1.0, 1.0, 1.1, 1.4 | 1.1, 1.1, 1.0, 1.3, 1.3 |
| 64 | 3.0, 1.6, 1.7, **4.5**, 1.2 | 1.1, 1.1, 1.1, 1.2, 1.2 |
| 48, two trainers, while the host took about half of the machine's time | the catalog never settled, even before a cut; writes waited over a minute | 3.0, 2.8, 2.8, 2.3, where 1 was usual |

With 64 the leader lost its majority a second time in the worst cut, and the run made 38 batches/s against 89. On the starved machine the old client
also waited up to 4.2 s with 24 servers, and never got going with 64. On 32 and 16 separate machines at full load, the longest write through such a cut
took 1.3 and 1.4 s. The old client took 1.6 s on the 32, so that size does not show the stall.

**Connections outlived the cut before.** The audit's 2.9 s came back when we repeated its faults, in a cut that followed another. TCP doubles its pause after each loss, so
seconds after a cut had healed, `ss` showed connections to that server that would not try again for 3 to 13 s. A write sent over one waits, though the server is well. Pings
take six seconds to find that, and only while a call is waiting. Both ends now give up a connection whose bytes have not been taken for 2 s (`TCP_USER_TIMEOUT`), and none was then found in
that state. With cuts of 4 s every 5.5 s, on three and five servers, the longest wait in ten cuts went from 1.8 and 2.1 s to 1.3 and 1.6. In the audit's seven it went from 2.9 to 1.4, and was 1.2 in ten more. Both changes were
in those runs, so that this one cured the 2.9 s is an inference. The price is that a process which is frozen while much is being sent to it loses the connection. Every call is safe to repeat.
