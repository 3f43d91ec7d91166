# Draws as one flat list, and what else a typed and timed batch could spare

**The problem.** After [the first pass](serving-u.md), U8 made 1.07 to 1.3 times the batches of `c32ce017` against a target of 1.5, and one Python trainer got 19.8 a second with cores idle on both sides.
A list cost the servers 230 to 310 ns for fewer than three picks, which is far more than its six cache misses.

**The decision.** A block's picks are one flat list, so no loop's length depends on one list. A call's seeds and times are spelled out a few thousand nodes at a time, and each send is filled.
A trainer that has the cores may have up to eight connections to a server.

**The result.** A list costs 0.83 of what it did. The Python trainer gets 24.9 batches a second. **The target of 1.5 is still missed.** [The benchmarks](../benchmarks/one-machine#the-targets) have the runs.

## The comparison that we started from

Three alternating runs of 30 s on 16 cores of an AMD EPYC, with seed 60419. A random 100 batches of each were checked, and none was wrong.

| batches/s | `c32ce017` | `e2d3b2b1` | ratio of medians | CPU ms a batch, before and after |
| --- | --- | --- | --- | --- |
| M | 97.7, 136.5, 128.0 | 119.7, 115.1, 106.6 | 0.90 | 149, 106, 113; 120, 125, 132 |
| U8 | 18.7, 20.5, 18.8 | 20.0, 19.6, 23.2 | 1.07 | 827, 755, 820; 762, 770, 652 |
| U8 with feeds | 11.8, 13.8, 10.2 | 20.0, 21.1, 13.2 | 1.70 | 1,288, 1,099, 1,438; 759, 719, 1,005 |

The virtual cores waited 3, 1 and 36 s for the host's in the older build's three rounds, and 1, 17 and 126 s in the newer one's. So the slow third run with feeds, and the slowest of M, met a busy host.

**We found no regression in M.** Runs of one build differ by two fifths there. So we ran `c32ce017` and this change at the same time, on the two halves of one machine, and then with the halves swapped.
They made 63.7 against 66.9, and 63.4 against 70.1. That method has a flaw, which we had not foreseen: each half slows the other by 1.8, so its rates compare only with each other.

## Where the time went

These are percents of all CPU in U8 on six crowded cores of Zen 5, before this change. The machine has no counters of cycles or instructions, so all figures here are samples of CPU time.

| | servers' reads | trainers |
| --- | --- | --- |
| kernel, of which page faults | 9.9, 0.4 | 7.2, 0.9 |
| cipher; rustls and copies | 2.8; 2.6 | 2.7; 3.1 |
| draws; finding and copying rows | 9.2; 10.6 | |
| prefetch loops and inlined loops, of both | 11.6 | |
| labelling, dealing, placing, edges and the cache | | 9.1 |
| the allocator | 1.5 | 0.9 |
| the rest | 4.1 | 2.3, and 2.9 for the benchmark's digest |

Writes took 17%, which is one core whatever the rate of batches. No function of theirs has over 0.5%.

## Each change by itself

| change | what it gave |
| --- | --- |
| Flat picks. Only the lists that are longer than the fanout go through the vector draw. Sealed picks are written straight to their places. A list without entries is not glanced at: that was a miss which nothing prefetched, and a quarter of the search's time. | 229 ns a list against 189, or 17 ms a batch, with `benches/replay.rs` and both builds on one core. The digest was the same. Rows, which did not change, took 65 and 63 ns. |
| Up to eight connections. A batch holds one to each server for as long as its thread decrypts and places rows, which we put at 150 ms. So three would allow 20 batches a second. | 24.9 batches a second against 19.8, on other days and with the other changes. We put most of that down to this one, since the others save under a tenth. |
| Seeds and times by the stretch. For a whole piece they could take more than the 4 MiB that a server keeps between calls. | Not measured alone. Spelling them out and faulting their pages had been 0.6% of all CPU, and about 1% at home. |
| The trainer keeps the room in which it joins its tables' pieces. | Not measured alone. Its page faults had been 0.5%. |
| Chunks of narrow rows are gathered to 63 KiB, not 28, and read several at a time. | By our count a quarter fewer sends. The gain was within the noise of the trial below. |

A small U8 with feeds and one Python trainer then had a server paused for 200 ms each second, and another killed. No read failed, and all 185 batches were right.
Its cores were busy, so it kept to three connections. No run has had faults with more.

## What gained nothing

One build had all these as switches, and changed them at random every 25 or 60 ms. Each figure is the kernel's share of all reading, scaled by the cipher's samples in the same windows.

| transport | servers, trainers |
| --- | --- |
| as it was | 15.4, 8.2 |
| sends of 110 KiB | 15.4, 7.9 |
| Reno in place of BBR, which paces with timers | 15.4, 8.1 |
| send buffers of at least 256 KiB | 15.4, 8.2 |
| reads of 128 KiB | 15.1, 7.9 |
| all four | 15.8, 7.8 |

**Our wrong guess** was that calls and wake-ups made up most of the kernel's time, since its copies and its clearing of pages are only a quarter. The rest seems to go by the packet, and most packets were nearly full already.

Bursts of 16 or 256 rows, 16 or 64 lines in flight, and prefetches into the second cache were no better than what we have. That trial resolved only about 5%, because its windows caught different phases of a batch.
Plain loads in place of prefetches moved time into the fetching loop and out of the loops after it, for the same sum.

## Not built

| option | why not |
| --- | --- |
| A server sends a repeated row once in each call, which it can tell by the row's frame. | *Reasoned about.* It would save about 45 MB and 6% of U8 on 2 million nodes. At 3 billion only 1% of a batch's rows repeat, so it would speed up the benchmark and not the job. |
| A row's span sent with the row | The round that it saves is about 2% of the CPU at home, half of what we had thought. Misses must still be grouped and offered. Most of the mirror's time is the copy itself, at 28 ns a row. |
| Rustls's unbuffered interface, for the trainer alone | One of three copies, or about 1.4% of reading, for a second implementation of the stream. |
| Fewer passes in finding a row | By a profile of lines, no pass has over 0.5% of a batch. |

## What stands in the way

- **Bytes.** The kernel, the cipher and the copies are 28% of U8, and go by its 231 MB. Four fifths of those are rows.
- **Writes, in a timed M.** With 2 million nodes and the full rate of writes, the servers take 295 ms a batch, against 93 for a plain M. That is why it gained only 1.05, and 1.09 under TLS, against targets of 1.35 and 1.45.
  In a smaller run, writes and upkeep had four fifths of the servers' time, and no function had 4%. They need a cheaper epoch, and no change to reads will do.
- **Live batches beside a feed that lags** are [as they were](feeds-together.md#live-batches-beside-a-feed-that-lags). In `benches/lagging.rs` a draw still costs 1.9 times as much there. The whole job was not measured again.

## The comparison with the last release

c32ce017 against c140fc05, Zen 3, cores 0-15, seed 70913, case.sh's options, alternating, 30 s after 10 s. 40 random batches checked in each run, none wrong. The third M and feeds runs of c140fc05 were skipped for time.

| | c32ce017 /s | c140fc05 /s | CPU ms, before; after | p99 ms, before; after |
| --- | --- | --- | --- | --- |
| M | 118.9, 96.9, 108.4 | 112.5, 126.7 | 122, 150, 133; 128, 114 | 332, 436, 379; 371, 312 |
| U8 (1.36) | 17.2, 15.9, 18.6 | 23.4, 20.3, 23.5 | 894, 971, 826; 653, 754, 648 | 1347, 1476, 1192; 989, 1070, 944 |
| U8-home (1.65, 122 of 239 MB) | as U8 | 28.5, 27.5, 29.6 | 530, 548, 509 | 851, 835, 770 |
| U8-feeds (0.82, 0.91 of U8) | not run | 19.2, 18.5 | 790, 822 | 1420, 1411 |
