# Loaders announce their slices, and memory goes to what is read

**The problem.** Three things, each measured on [H](../benchmarks/history) or by an independent review.

- A server guessed at one run of steps with seven eighths of the reads. [Four cursors](time-cursors.md) looked like scattered reads, and their whole segments did not fit: 13,600 reads of the disk a batch.
- Every newest row came before any history. 320,000 new nodes that nobody read took a server from 187 batches a second to 10.
- A segment was in memory whole or not at all. A window of 7 days took 15 days of a busy shelf, and months of a quiet one.

**The decisions.**

- **An outlook rides on the loader's reads.** It has each cursor's present and next times, replaces that loader's last one, and expires. So it reaches only the replicas and tables that are read, and old servers ignore it.
- **Rows follow their node.** A node's first read takes the disk. From then on its later versions are loaded ahead of the cursor, and its earlier ones dropped. A node that nobody reads is never loaded.
- **Lists get excerpts:** a copy of a shelf with only the days of one window. It is itself a shelf, so a draw changes by one line. No file changes.
- **One function divides memory by tiers,** among replicas, among groups, and between a group's newest and old rows. The newest rows are hot, warm or cold by the counts that eviction already kept.

## What each gains

On half of H, with four cursors, a window of 7 days and 600 MiB a server. The machine had a load of 90 to 150, so only the counts mean anything.

| | reads of the disk a batch, of 455,000 rows |
| --- | --- |
| `c32ce017` | 13,612 |
| now, in two runs | 143 and 414 |

The changes were not run apart. What a server asks for shows their parts, for the partition that it keeps:

| MB | whole segments, and all newest rows | now |
| --- | --- | --- |
| lists | 297 to 340 | 130 to 154, of which about 20 are room to replace an excerpt |
| old rows | | 84 to 92 |
| newest rows of three replicas | 65, and 1,460 after 1.2 million unread nodes | 15 to 20 in both cases |

## Options

| option | why not |
| --- | --- |
| A call of its own for announcing | *Reasoned about.* The client would have to know who keeps each partition, and do that again after every fault. An outlook takes about 45 bytes a cursor, on calls of tens of KB. |
| Loading every row of an announced slice | *Reasoned about.* It is simpler, and starts faster. But it loads the nodes that nobody reads, and even those that are created later, since a search finds their first rows at every earlier time. |
| Shorter segments | *Reasoned about.* Each costs four bytes a list for all 180 days, old imports would not gain, and replicas of two releases would write different files. |
| Keeping pages | *Reasoned about.* A list has about 1 KB in a segment, so every page has some of every day. |
| A file in memory for each day | *Reasoned about.* Nothing is copied, but a draw spans eight runs in place of two or three. |
| Sorting all data by reads for each byte | *Reasoned about.* Claims that are about equal would take memory from each other in turn, and each turn costs a load. |

## Wrong guesses

- **That a slice's rows would stay in low frames.** Memory goes back to the kernel only from the end, and the first slice lands above whatever was loaded before it. When the limit then settled, a tenth of the slice was lost in every tick. Such rows now move down.
- **That misses say how much more a slice needs.** Counted twice over at a cold start, they evicted every newest row. Only rows that find no frame count now, and only once the slice fills its share.
- **That the benchmark could announce by the time of day.** On a starved machine its batches took longer than a slice, and so read days that had been dropped, which made them slower still. It now names the days of the batches under way, as a loader does.

## Where the time goes on the whole of H

These are single runs of `0b5eb34f`. [Later ones](quiet-nodes.md) did better. For four cursors, with eight batches in flight on 32 cores:

| | batches/s | servers' CPU ms a batch | trainers' and writers' | MB/s from the disk |
| --- | --- | --- | --- | --- |
| ample memory, which is the limit | 20.75 | 376 | 304 | 48 |
| six times the memory | 16.6 | 602 | 343 | 424 |
| the same, after the unread nodes | 0.4 | 19,000 | | 829 |

The least that three servers must read for four cursors is about 35 MB/s, a day of lists and rows for each cursor every 4 s. Reading a whole segment again each day makes that about 130, by arithmetic.
The rest is 1,889 reads a batch, and perhaps excerpts that were lost and read again: we did not separate the two. The slowest 1% of batches took 2 s, which fits a shelf being on disk for some ticks.

**What stands in the way.**

- **The index of unread nodes.** After 3.9 million of them the six replicas could not do without 414 MB. With the reserve of 168 and some 280 that we did not trace, 138 MB were left for slices that asked for 415. All but 22 went to rows, so nearly every draw read the disk.
  Ids and row heads must leave memory before that target can be met. Half of H with unread nodes of twice the memory failed in the same way.
- **The cliff.** A slice that has a third of its memory gives a fiftieth of the rate. Keeping the lists of fewer cursors whole, and fewer rows, might do better. Not tried.
- **Half of a small server is not for slices.** The reserve, the process and unmerged writes take 350 MB or more of 1,000. At 512 GiB they are 2%.
- **A leading segment is read again each day** unless there is room for all of it. Extending an excerpt by as many days as fit would spare most of that.
- **Eviction walks hash tables and slots.** At 190 million old rows, one sweep is 45 ticks, by arithmetic. Nothing has been run at that size.
- A reader that does not use a loader's `time_slice` no longer has its rows loaded ahead. Its segments still are.
