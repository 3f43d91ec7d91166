# Quiet nodes leave memory

**The problem.** After 3.9 million nodes that nobody reads, four cursors on [H](../benchmarks/history) got 0.4 batches a second of 21, and with less memory writes were refused.
Their rows left memory, but [about 90 bytes of each](announced-slices.md) did not, and 280 MB had not been traced. [47 million nodes](many-nodes.md) would have taken 6.7 GB.

## Where the bytes were

One server of 954 MiB with six replicas, after 3.9 million written nodes. The totals are from the kernel's map of the process, and their division is from the layouts.

| | MB | now |
| --- | --- | --- |
| the index of the rows: a head, a root and a record, 48 bytes a node | 187 | 3 to 7 bytes a node |
| ids and times of creation | 62 | on disk |
| the directory | 58 | 2.4 bytes a node |
| the catalog's memory of new nodes, its snapshot and its log, for two minutes or more | 120 to 180 | seven eighths of the first two go after ten seconds |
| room that the budget kept for copies of those, on top of the reserve | 80 | shares half of the reserve |

So most of the untraced memory was the catalog's, and comes with any burst of new nodes. The rest is the process (40 MB on four cores) and the ends of huge pages, up to 1 MiB for each of hundreds of small mappings.
A small server no longer rounds those up.

## The decisions

- **A node whose one version is only on disk *rests*.** Its stamp, time and location are differences from those of its 255 neighbors (`narrow.rs`). That is per node, and needs no shortage and no disk.
  A row that comes into memory wakes its node, so hot rows are found exactly as before.
- **Heads and roots exist only for blocks of 32 slots that are in use.** With ample memory they all are, in order, and otherwise a read takes one more look-up. A block falls asleep in two steps, so that a reader who has found a row still finds its id.
- **The directory goes to a temporary file, and keeps a tag of one byte for each life.** An id that is looked up comes back by itself. So it does not matter that quiet and busy ids share pages.
- **Ids, times and lives go there in runs of 64 KiB,** whose memory then reads as zeros. A reader looks further only when it finds a zero, so the hot path gained one predictable branch. The sleeping blocks of rows say which runs are quiet, so no read is counted.
- **That file is no part of the replica.** No format changed, replicas' files stay identical, and nothing in it is a row or a string. If it cannot be read the server stops, as it would without its swap.
- **What is on disk still counts for writes.** A start loads all nodes, so writes must not take their room. Only rows and slices get it.

## Options

| option | why not |
| --- | --- |
| Reading the replica's own files of slots and names, with changes laid over them | *Reasoned about.* A start would not have to load them, and that is the next step. But every look-up of an id or a life would become able to fail, in the hottest loops of reads, and each save by range would have to hand its readers over. |
| Columns of 1, 2, 4 or 8 bytes that readers use without a lock | *By arithmetic.* Hashed ids and 180 days of milliseconds both need 8. Only the benchmark's counted ids would gain. |
| Heads in place, giving back the pages that are all zeros | *Reasoned about.* No further look-up. But one row keeps 256 heads, one write can touch 2 MiB, and the kernel fills huge pages again. |
| The whole version in its root | *By arithmetic.* A location leaves 31 bits, and a time needs 34. |
| Tables in a mapped file | As [before](many-nodes.md): bytes would come back unchecked. |

## The fall when slices do not fit

A sixth of H at 330 MiB had between half and all of its slices' memory, and a fifth of its rate: 6,700 reads a batch took 1.9 s of CPU, or 280 µs each.

- **Over a third of that was the kernel,** interrupting cores. A server whose memory is full of rows had jemalloc give back every freed buffer at once, for ever. It now keeps them for 200 ms, unless it is really short.
- **With no room for the next slice, each move of a cursor sent all its reads to the disk** until new excerpts were made. A cursor that moves several times a minute now gets both slices or neither, shelf by shelf.
- **The limit wavers,** and the last shelves were loaded and dropped in turn. A new excerpt now needs a margin.
- **Spare memory went to whole segments,** half of whose days lie behind the cursor. It now goes to up to three slices ahead, for all shelves, and before rows that nobody reads.

The fall cannot be flat. A draw visits a list in proportion to its length, so every byte of a slice is about equally busy, and a missing tenth costs 10,000 reads a batch. Rows still come first: the coldest are read twice as often for each byte.

With room for 72% of its lists, a sixth of H went from 1.75 batches a second to 3.0, and from 1.2 s of CPU for each to 0.57. Those are single runs at a load of 170, and the four changes were not run apart.
[On all of H](../benchmarks/history#slice-by-slice), three quarters of the memory still give only an eighth of the rate.

## The start

With a log, one thread applied it to the directory, the slots and the tables of times, and then one thread for each relation walked all its lists twice.
Now the directory takes the whole log on up to six threads, and the lists and the keys of the rows are read on up to eight. For 10 million nodes and 264 MB of log, the longest chain fell from 6.0 CPU s to 3.4.

## Wrong guesses, and what failed

- **That the look-up of a block would cost a nanosecond or two.** It missed the cache and did not overlap with others, which cost 37 ns a row and 17% of a server's time for narrow rows. Hence the direct blocks, and a prefetch for the others.
  With them, 41 alternating rounds on 3 million nodes took 1.03 times the CPU of the build before any of this (quartiles 0.98 and 1.07), with other changes to reads in between.
- **That the plan's 90 bytes were all of it.** The catalog took as much as the row index.
- **A sweep that went on from the last slot, and not from the start of its block,** judged one block and put another to sleep. Nodes got their imported rows back. An old test caught it before it was released, and three new ones did not.
- **Excerpts that reached further left no room to be made again,** and a cursor fell to the disk. Such a job now takes only what reads need.
- **A server that nobody read kept its nodes,** however little memory it had, since nothing was needed. No budget at all now counts as a shortage.
- **Counting what is on disk as owed, and not as held,** let a small graph fall under the 16 MiB whose writes are never refused.
- **Memory that had been given back came back,** at 16 MB every ten seconds. The edges of emptied chunks kept huge pages alive, which the kernel filled again.

## What stands in the way

- **Scattered activity.** One busy node keeps the heads of 32 slots, and the ids and lives of 8,192. After writes to 4% of 10 million nodes, only the directory left memory. Written nodes go quiet together, but imported ones do not.
- **A start still loads every node,** so their room cannot go to writes, and a restart grows with the nodes and the log. What is left of its longest chain is the former activity and the tables of times.
- **The lists are now most of a node.** In the benchmark they take 36 bytes a node. In the plan of 180 days, the least memory is still 400 bytes a node, mostly for the indexes of sealed data and for entries that are yet to be sealed.
- **Imported strings** of a graph without `--drop-idle` gain only what any node with a row does, and that import's directory stays in memory.

## Under faults

[`faults.py`](../benchmarks/nodes#faults-while-nodes-are-on-disk) was run three times. The first read 2,500 nodes a second from anywhere, and stopped before its check: a restarted server never got 30 bytes a node to the disk, since such reads touch every run of slots.
The second read from one region at a time, but had only the directory on disk. Its 256,503 reads were right. The third squeezes for longer, and is the one that is reported.
