# A partition with 47 million nodes

**The problem.** A real partition has 47 million nodes. With `--drop-idle` each took 164 to 300 bytes that could not leave memory, a restart took 41 s on one core, and all were saved in one step of 27 s,
for which a write once waited 21 s. The aims were 2.5 GB, 10 s and under a second.

**The decision.** Keep the tables in memory, but without waste. Load them side by side. Save them by range. [benchmarks/nodes](../benchmarks/nodes) has the result.

## Memory

Bytes for a node, with `--drop-idle` and ids of 62 bits. They are computed from the layouts, and `graph/tests/prices.rs` compares such sums with the kernel's count.

| | before | imported | written | how |
| --- | --- | --- | --- | --- |
| id, and time of creation | 16 | 16 | 16 | unchanged |
| life in its slot | 32 | 16 | 24 | Row numbers are given out in order, so a read needs no epoch of birth: it compares the row with the timeline. Births have their own column, whose pages only written nodes touch. |
| from handle to slot | 24 for **every** slot, once a few nodes had been written | 0 | 8 | One table for each 262,144 rows, whose hash is a permutation. The old table was also rebuilt whole while an epoch was applied. |
| directory | 44 to 75 | 21 | 26 | Lives packed by bucket, each number in the bytes that it needs, with a small hash table for the latest twelfth. |
| **the tables of nodes** | 116 to 147 | **53** | **74** | |
| index of the rows, for each group | 48 | 48 | 48 | unchanged |

| option | why not |
| --- | --- |
| Sorted tables on disk, used as they lie. This was the plan. | *Reasoned about.* Once packed, the directory is 21 bytes of about 140, so the disk would gain a seventh. Ids are hashed, so quiet ones share every page with busy ones, and each end of each written edge would need a read. Slots are no better: a batch of half a million nodes touches most pages of a column. |
| Columns in mapped scratch files, which the kernel pages out | *Reasoned about.* It is a small change. But each edge dirties a page, a full disk raises a signal, and bytes would come back from the disk unchecked. |
| Times of activity in five bytes | It gains 3 bytes in the directory, and needs repacking whenever the clock outgrows the range. |

**What stands in the way of 2.5 GB.** That is what the tables of nodes alone now take. The index of the rows takes nearly as much again, although a quiet node has one version, which lies in the import's file in the order of the slots.
Without times such a node needs no record. Doing the same with times would save up to 32 bytes, and dropping the head of a node that has no row in memory 16 more. Both change the hottest loops of reads, and were not tried.
Imported string ids still take 54 bytes each. Only written ones go to the archive.

## The start

CPU seconds until a server with 16 million nodes and 13.6 million edges was ready, on two busy cores. Each row is one run.

| | CPU s | wall s | GB that stay |
| --- | --- | --- | --- |
| before | 20.1 | 20.9 | 3.03 |
| the directory is packed by a counting sort, piece by piece, beside the slots | 15.2 | 11.5 | 2.26 |
| `Starts::new` makes one pass without branches. The counts of the window and of the backlog skip empty lists. Relations and groups open side by side. | 8.6 | 8.9 | 2.27 |

**Our wrong guess** was that the nodes' own tables were the cost. After the first change they took 9%, and three loops over every slot of every relation took 43%.
What is left is flat, and its longest chain is the index of the largest group's rows, which one thread builds in four passes. The limit for 47 million nodes is reading 7 GB of files, which is 3 to 4 s on a good disk.

**After writes the log costs more than the files.** With 238 MB of log the same start took 21.7 CPU s, and with 583 MB and no ranges yet 38 to 40. The time is spread over the directory's activity, the tails and the tables of times, each of which misses the cache for every entry.
So the slots and three shares of the directory now catch up on a thread each. That was not timed alone, since the test had two cores. A shorter round would shorten the log, at the price of more rewriting.

## Saving by range

A step rewrites about a stripe's worth of the oldest slots or pieces of the directory (`nodes/ranges.rs`), and drops only the idle nodes there. The files keep their format, so an import's one large file is simply a range that is eaten from its front.

The timeline, the former activity and the tables of times are rewritten by **every** step. So no range is ever newer than they are, and a start has two plain phases: the log brings each range up to that epoch, and is then replayed as it always was.
The other way round, with ranges that may be newer, the former activity of a replayed epoch would have been lost with the times that it replaced, and would have needed files for each range too.
The price is that those small files are written more often. A step takes at least twice their size in ranges, so they add at most half.
**If they are not small, the step is not short:** a graph in which most nodes' newest rows were late has 12 bytes a node there, and a relation without times has its dates.

By their size, the 27 s were not work, but 3.4 GB at the rate limit of 128 MiB/s. That limit was lifted only once a *later order* waited, and a replica without peers proposes none. Now it is lifted whenever a thread waits for the step.

**A trap in measuring.** Squeezing a server, to see what cannot leave memory, makes it compact all that it has. That saved all nodes in one step, and so hid the ranges. Such a compaction now goes by range too.

## The window's clock

Each move of the clock read one word for every 64 slots of each relation: 730,000 words. A second level has one for every 16,384, so a move reads 2,900 and then 256 for each run in which something expires. It was not timed alone.

## At full size

[The first run with 47 million](../benchmarks/nodes) restarted in 7.7 s, and in 9.4 s with a log. A profile of the latter has 1.7 s for the catalog, 5 s on the one thread that fills the slots and replays the log into them, and 1.4 s for the counts of the window.
The three columns of the slots could be filled side by side, which would save about a second. Nothing was changed.

**Its memory was not measured properly.** The script stopped at 4.66 GB, after four seconds without a fall. With 16 million nodes the fall pauses for one or two seconds at a time, and ends after 15 s at 50 bytes a node, as it does with 6 million at 53.
So the pauses were probably three times as long, and the earlier 84 bytes at 10 million may have had the same cause. The script now waits longer, but a second run at full size had to be stopped during its import, for lack of disk. About half of the 50 bytes are the lists.
