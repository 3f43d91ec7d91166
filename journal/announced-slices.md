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
