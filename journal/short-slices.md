# Slices that only just fit

**The problem.** On [H](../benchmarks/history), four cursors at six times the memory kept 40% of their rate through a kill and 9% through a wipe. Slices that lacked a quarter of their memory gave a seventh.
The faults of those runs had come before the rate was steady, so the first step was to wait for that, and to record every second: batches, the disk's reads and bytes by thread, and what a server asked for and had.

## Where the time goes

With `65f504a6`, on a quiet machine whose one disk does about 90,000 small reads or 1.4 GB a second for all three servers:

| | asks for | has | read for batches | for loads | batches/s |
| --- | --- | --- | --- | --- | --- |
| three servers | 410 MiB | 620 | 0 to 460 MB/s | 10 to 160 | 20 to 25 |
| two servers | 620 to 700 | 580 to 600 | 900 to 1,300 | 150 to 250 | 6 |

- **A batch reads about a megabyte for each megabyte of lists that is missing.** It draws half a million edges from 40 million, and a page has 250. So the rate is the disk's bandwidth over the shortage, and 60% allows a shortage of about 5% here.
  No order of eviction changes that, since [every byte is about equally busy](quiet-nodes.md#the-fall-when-slices-do-not-fit).
- **Slowness feeds itself.** Batches that take longer than a slice span two or three days, which asks for up to a fifth more.
- **Replicas took memory from each other.** A batch waits for its slowest partition, and the others get no reads meanwhile. After three seconds those counted as deserted and lost their slices to the slow one, which then changed places with them.
  On a quarter of H with a throttled disk, a replica's lists went from 25 MB to 6 and back within four seconds.
- **A sixth of the lists' memory stood empty,** in each replica, for the moment in which an excerpt and its successor both exist. So did a seventh of the rows'.

## The decisions

1. **An excerpt is renewed out of the reserve.** Loads could already take an eighth of that. The lists may now exceed their limit by as much, and keep a margin of their own only for what is larger.
2. **Followed rows ask for a twelfth more frames,** and not a sixth.
3. **The replicas on duty for a graph stand or fall together** (`replicas/duty.rs`). A server works out from the layout which partitions it keeps, and for which it is the deputy of a keeper that is away.
4. **A missing slice goes first** (`disk/precedence.rs`). While it loads, reads of old pages and copies for peers go in single file, and the loader does not rest between ticks.
5. **Excerpts are made only in memory that is really free.** See the last section.
6. **`shoal plan` says what to buy for a loss:** half as much again for the slices with three servers, and a quarter with five or more.

## What they gain

Single runs, in this order on one folder, with faults after 22 to 26 s. Each run's writes stayed, and took about 15 MiB from the next. The build had 1, 3 and 4.

| batches/s before and after | `65f504a6` | with them |
| --- | --- | --- |
| a server is down for all 22 s | 19.6, 6.0 | 23.9, 13.7 |
| it is down for 5 s of 26 | | 22.4, 18.9 |
| it is wiped, over 34 s | 24.6, 2.0 | 25.1, 3.8 |
| no fault, 800 MiB, at the end of 26 s | 9.8 | 21.2, also with 2, and with no read joined to another |

| MiB that a server asks for | three servers | two |
| --- | --- | --- |
| `65f504a6` | 410 | 620 to 700 |
| with 1 | 372 | 560 to 610 |
| with 1 and 2 | 362 | |

On the throttled quarter, 1 and 4 together left the time to the first batch at 6 or 7 s. On all of H the full rate came after 7, 9 and 14 s in place of 10 and 15, which is within the noise.
Most of that time goes to rows, at the disk's limit on reads. The gain of 3 was not measured apart.

**The build with all of them has not been run on the whole of H.** A development build was wiped twice on a quarter of it, with two hops, two cores and the whole disk. No batch failed, no server was lost, and eight random batches of the first run were right.

| two servers have, of what they ask for | batches/s before | after |
| --- | --- | --- |
| 165 to 190 MiB of 140 | 13.1 | 10.2 |
| 80 to 100 MiB of 140 | 7.2 | 2.7 |

So a wipe keeps 78% where the slices fit in the peers, and it is memory that decides.

## What failed, and wrong guesses

- **That loading first was the main step.** It was the step that had been noted, but two servers were short for as long as the third was away.
- **Reading less around a missing page.** With a fixed shortage on the quarter, a batch made 5,600 reads of 39 MB. With no gaps bridged it made 7,600 of 40, and with no pages ahead either 10,000 of 34. This disk prefers the first.
- **A larger cache of pages** spares reads only as far as the same memory does in excerpts.
- **A throttled quarter of H as a model.** The kernel's throttle works in bursts, so the server took its disk for a slow one and bridged gaps of 32 KiB. That run got 0.4 batches a second with memory to spare. A disk with a low limit on bytes may do the same.
- **One of the two runs at 800 MiB with the new build lost a server,** seconds after a cold start, and gave 2 batches a second with no failed batch. Its last trace had 531 MiB in use under a budget of 439, so the kernel probably killed it. Its exit status was not recorded.
  A replica's share may still be held by another. Loading was limited to the free memory by a count of steps of 2 MiB, but one step makes a whole excerpt. That is old, and 1 and 4 made it easier to reach. Hence 5.
- **Serving from a partial copy** was not built. It shortens a wipe at full size, but here the rebuild takes 21 s, and what is lost is lost while it runs.

## What stands in the way

**Through a wipe, two servers of 954 MiB do not hold the slices.** They had 460 to 530 MiB for the 565 that they asked for, because 200 s of writes were not yet compacted and lending the files takes about 30. The copy also shares their disk here.
A shortage of slices does not hasten compaction. Of the 954 MiB, 160 are the reserve and about 170 the process and its writes, which on a real server are a tenth together.
