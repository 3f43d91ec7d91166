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
- **Heads and roots exist only for blocks of 32 slots that are in use.** That costs a read one more look-up, in a table of 8 bytes a block. A block falls asleep in two steps, so that a reader who has found a row still finds its id.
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

## The start

With a log, one thread applied it to the directory, the slots and the tables of times, and then one thread for each relation walked all its lists twice.
Now the directory takes the whole log on up to six threads, and the lists and the keys of the rows are read on up to eight.

## Wrong guesses, and what failed

- **That the plan's 90 bytes were all of it.** The catalog took as much as the row index.
- **A sweep that went on from the last slot, and not from the start of its block,** judged one block and put another to sleep. Nodes got their imported rows back. An old test caught it before it was released, and three new ones did not.
- **Excerpts that reached further left no room to be made again,** and a cursor fell to the disk. Such a job now takes only what reads need.
- **A server that nobody read kept its nodes,** however little memory it had, since nothing was needed. No budget at all now counts as a shortage.
- **Counting what is on disk as owed, and not as held,** let a small graph fall under the 16 MiB whose writes are never refused.
- **Memory that had been given back came back,** at 16 MB every ten seconds. The edges of emptied chunks kept huge pages alive, which the kernel filled again.
