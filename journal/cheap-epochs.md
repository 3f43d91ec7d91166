# What an epoch costs, and what a feed's write waits for

**The problem.** A write took 0.2 s on 64 machines that were two thirds idle. Writes and upkeep took a core of 16 in U8, feeds cost it 15% more, and M over sockets made 0.85 of the first version's batches, which [we had blamed on its writes](short-times.md#the-first-version).

**The decision.** Feeds that set out together meet again before each step, and wait for no timer. Their writes do not ask for a count of superseded rows that must be zero. A part is gone through once to price or decode it, and an epoch looks only at the waiting runs that its clock reaches.

**The result.** On 32 servers a feed's write takes half the time. The servers' runtimes take about a tenth less CPU, which is far from enough to matter beside reads. **This was not run on separate machines.**

All figures are from five cores of a virtual Zen 4 that other work shared, without LTO unless they are of a release. Builds that ran at once on the same cores agreed within about 2% in their CPU.

## What a feed's write waited for

A feed has one call in flight, and the benchmark times a record from when it was due. So 0.2 s is one and a half calls of about 130 ms. We counted those from the code, for 64 servers with a round trip of 1 ms. The times of the steps are estimates.

| step | round trips | timers before | now |
| --- | --- | --- | --- |
| to the gateway | 1 | | It waits for the other feeds: half of their period, on average. |
| look-up, through relays | 2 | a gap of 27 ms between rounds, and a relay's 20 ms for its slowest server | 1 ms |
| store, through relays, with a sync | 2 | a gap of 18 ms, 1 to 8 ms for stragglers, and the relay's 20 ms | 1 ms |
| commit, with a sync | 2 | 1 ms, and 8 ms after an entry with writes, or 25 after one with only a replica's report | 1 ms |
| the count of superseded rows, from all 64 servers through relays | 4, and applying | a gap of 9 ms, and the relay's 20 ms | gone |

The gaps are there to gather writes. With four feeds there is nothing to gather once all four are waiting, and [writes set out together](feeds-together.md) only up to 24 servers.

- **Companies** (`gateway/together.rs`). Feeds now leave together in a cluster of any size. They wait up to 10 ms for each other before the look-up and before the store, and then have their round at once.
- **No count** (`gateway/superseded.rs`). A row that is ahead of the clock supersedes another only if that one is known later than its `row_time`. The catalog notes the latest time of any write with such a row, and puts it in the acknowledgement. A write whose rows are all later asks nobody. This needs format level 3.
- **An urgent write cuts short** the 25 ms after an entry without one. And while writes keep coming, the replicas' proposals and reports of checkpoints go with the next, and take no entry of their own.
- **A relay** that has three answers in four waits for the rest only half as long again as those took.

These four were measured only together. They ran in turn on 32 servers that shared five cores, with U8's feeds and no reads. The first pair is from before the limits below.

| | `b692cd44` | with the changes |
| --- | --- | --- |
| median, ms | 161, 127 | 69, 65 |
| slowest 1%, ms | 371, 373 | 178, 215 |
| the runtimes' cores | 3.4, 3.5 | 3.1, 3.1 |

About 15 ms of that is the wait for the other feeds. On eight servers, whose gaps were short already, the median went from 88 to 76 ms and from 55 to 51.

**Two mistakes that tests found.** We first kept the limit of 60 ms on a feed's wait. When writes take longer than that, feeds that have once drifted apart never meet again, since each waits its 60 ms and the distance stays.
We then let a feed wait for as long as its own last write took, and the figures above are of that build. But [the manual](../docs/clock.md#feeds) promises 60 ms, as a reviewer saw. So all of a write's waits now share those 60 ms.
If writes are slower than that, a larger group of feeds waits less than a smaller one, and gains on it with each write. Two equal groups may stay apart. That has only unit tests, and was not timed.
Each feed has its own time of a write, since a mean would have let one that is held up slow the others. And quicker writes made more epochs, since feeds leave after twice a write's time. They now leave at most every 40 ms, unless all have come.

## Where the CPU goes

This is U8's stream on a graph of 100,000 nodes, with no reads, in thousandths of a core. It is one profile of 12 s with call stacks, which themselves added about a fifth. It has the changes to parts and to Raft. There are 15 epochs a second.

| work | all 8 servers | the gateway, which leads | another member | any other server |
| --- | --- | --- | --- | --- |
| HTTP/2, TLS and TCP | 241 | 115 | 25 | 9 |
| parking, waking and scheduling threads | 228 | 61 | 28 | 19 |
| applying | 219 | 28 | 28 | 27 |
| compaction and checkpoints | 97 | 9 | 12 | 14 |
| looking up, splitting and waiting | 88 | 79 | 0 | 3 |
| Raft, the catalog and mirrors | 87 | 32 | 13 | 2 |
| syncs | 86 | 13 | 13 | 7 |
| pricing parts | 21 | 4 | 3 | 2 |
| the rest, much of it measuring memory | 143 | 23 | 18 | 16 |

An idle cluster takes 160. Appending itself is a twentieth of the whole here, and an eighth with M's eight times as many edges. Nearly all else is paid for each call and wake-up, by code that finds the caches cold.

| change | the runtimes, before and after | |
| --- | --- | --- |
| Pricing a part outlined it four times and copied the schema for each section, twice on each replica. Decoding searched a section once for each column. Now each is one pass, and an epoch's arrays are allocated once. A new tail's record is written before it is read, which spares a fault for each page. | 1,029 and 942 | kept |
| Raft sends no heartbeat to a follower that has just answered, and reports go with writes. | 942 and 898, with the next | The second is kept. The first let 170 ms pass between two messages, so a stall of 0.7 s could have caused an election, and [the manual](../docs/catalog-members.md) promises that none does. Both are in the other figures on this page. |
| One thread applies an epoch for all of a server's replicas in turn, and a job that has waited 3 ms takes another (`08214a09`). | 910 and 890 | Not kept: a fiftieth is not worth letting one replica delay the others. |
| One async worker in place of two (the same commit) | 890 and 800 | Not kept: the slowest 1% of writes took 604 ms and not 344. |

## What feeds cost the trainers

With trainers, on 400,000 nodes, a batch's reading took 2% more CPU with feeds, counted against its digest. The runtimes took 1.39 cores and not 1.15, for 25 epochs a second in place of 15. On 16 cores those two would leave 0.96 of the rate.

- **Each epoch searched every run that waited,** twice for its price and twice to apply it. A run has entries of all feeds, so it always spans the clock. That was a fifth of applying at a lag of 4 s, and grew with the lag and with the rate of epochs. Each table now keeps an *agenda* of when each run next has an item due (`graph/src/time/runs.rs`).
- **Reads of the past** still set up a search for each block of lists, and tested each row's node for being unborn. That was 2.7% of the servers' reading. Both now pass over a block with one test.

With all the changes and no reads, the runtimes took 1,261 thousandths of a core with feeds against 1,470 before, and 916 without feeds against 1,008. The agenda was not measured alone, and the change to reads was not measured at all. **Nor was the ratio on 16 cores.**

Live batches beside a feed that lags are [as they were](feeds-together.md#live-batches-beside-a-feed-that-lags). `benches/lagging.rs` now also has a partition with a large graph's share of the writes. A draw there took 3 to 13% longer behind than level, and a row 9 to 13%. In the small graph those are 48 to 76% and 36 to 75%. That is one run on crowded cores.

## M against the first version

**The difference is not in the writes.** Two clusters took turns of 7 s on the same five cores, with 1.2 million nodes and five trainers over sockets. The writes were 62,000 edges a second.

| | `aad1a64` | `e7b97da6` |
| --- | --- | --- |
| batches/s without writes | 49.3, 46.2, 50.0, 48.3 | 43.2, 42.7, 45.0, 45.3 |
| with writes | 37.7, 35.5, 35.7, 37.9 | 33.5, 34.2, 35.0, 32.7 |
| the runtimes' cores with writes | 0.72, 0.82, 0.80, 0.80 | 0.81, 0.71, 0.86, 0.84 |

The ratio is 0.90 without writes and 0.92 with them, and the extra time is in the servers' reading. **Our earlier figure misled us** because both builds ran at once. They then get unequal shares of the cores while writes go on, for a reason that we did not find. Run that way, it again made 33 batches a second against 15.

## What stands in the way

- **An epoch costs about 30 ms of CPU on eight servers,** and no function has over 4% of that. Only fewer epochs would halve it, and each write would wait longer. At full size a server's share is about a tenth of one of its 64 cores.
- Raft's messages are each a gRPC call. On one stream they might take a twentieth less of the whole. The leader also confirms its lead ten times a second, which any commit proves as well. Neither was built, since both touch how a lost leader is noticed.
- A feed's write still needs seven round trips and two syncs, one after another.
