# The trainer's passes over a batch's nodes and edges

**The problem.** A batch of U8 had to lose 190 ms of CPU. We put the trainers' labelling, dealing, placing and edges at well over 100 ms, and hoped for 60 of those.

**Our wrong guess** was that figure. A profile of `b692cd44` has about 40 ms in those passes for 830,000 nodes, and 11 in placing rows, which is near the speed of streamed stores.
The rest of a trainer's time is the kernel, the cipher, rustls's copies and the cache.

**The decision.** A hop's answers stay where they arrive, and each node notes where its own are. A subgraph is numbered through a table that is never cleared. Nodes are dealt by way of small trays.
The pool keeps the arrays of four typed batches from the start. No batch changes.

**The result.** Those passes take about a seventh less, which is 7 to 8 ms a batch, or 1% of U8. A new trainer no longer makes its arrays several times. **The aim of 60 ms is missed.**

## The passes

These are CPU ms a batch before and after, by `perf`, on a crowded virtual Zen 4. One Python trainer of each build read the same servers on its host, in five short turns each. The graphs have 400,000 nodes.

| | U8's graph, 8 partitions | the same, 64 partitions | M's graph with 100 floats, 8 partitions |
| --- | --- | --- | --- |
| merging and labelling | 18.8, 17.0 | 18.0, 15.9 | 4.5, 4.7 |
| dealing | 7.8, 4.9 | 9.6, 6.8 | 1.3, 0.8 |
| the edges' arrays | 8.9, 7.3 | 8.7, 7.3 | 0.6, 0.6 |
| taking the answers | 3.8, 4.8 | 4.8, 5.5 | 0.5, 0.8 |
| clearing and copying memory | 9.3, 8.6 | 10.4, 9.7 | 0.5, 0.4 |
| placing ids | 5.7, 4.1 | 6.6, 5.5 | 2.2, 0.5 |
| **together** | **54.3, 46.7** | **58.1, 50.7** | **9.6, 7.8** |

The later build of the middle column dealt rows subgraph by subgraph, which was then [given up](#the-order-of-a-request). Plain batches gain only in dealing and placing.

| one Python trainer, medians of the same turns | ms a batch, before and after | its CPU |
| --- | --- | --- |
| `NeighborLoader` on U8's graph, 1,024 seeds, passes of 8 batches | 138, 113 | 104, 78 |
| one such batch at a time | 117, 92 | 82, 68 |
| `NeighborLoader` on M's graph, 1,024 seeds | 19.8, 19.9 | 16.7, 14.1 |
| the same with 32 seeds and two hops, in 21 turns | 1.39, 1.43 | 1.30, 1.30 |
| one seed and two hops on M's graph, in 21 turns | 1.00, 0.98 | 0.58, 0.59 |

Much of the first row's gain is the pool's, since these trainers were young: the kernel took 119 ms a batch over all turns, and now 41.

## Each change by itself

| change | what it gave |
| --- | --- |
| Answers stay where they arrive. The lists of one subgraph are joined in the first cache, and one pass writes all of a relation's arrays. | About 3 ms, with the next. Answers that were asked for in the order of the disk no longer have to be put back in order, so that code is gone. |
| The table has 32-bit numbers, which lead to the nodes, and is not cleared between subgraphs. | In a probe 3.4 ns a neighbor, against 4.3 to 5.0 with a handle and a number in each word. |
| Trays of 64 nodes for each partition. | About 3 ms, of which 1 returns as copies. Dealing only the places, and gathering the other columns after them, had been no faster than before. |
| Ids without rows have a loop of their own. The general one prefetched rows that a server was writing. | 1 to 2 ms, on one host. |
| The pool is told how many arrays a batch has. It had kept 24, where one batch of U8 has 27, and learned of each further one by making it twice. | Nothing once a trainer is warm. Before, four trainers mapped about 6 GB for 2.6 GB of arrays during their first 35 batches each. A test counts that no array is now made twice. |
| The spare shared array counts as used whenever one of its size is taken. It had been freed and made again each minute. | *Reasoned about,* and a test shows it. U32 has 700 MB of those, at half a second or more for each gigabyte. |
| A row of 256 bytes or more that is not whole cache lines, such as 100 floats, has its inner lines streamed. | In a probe, 100 MB of rows of 400 bytes took 10 ms against 19, and of 2,408 bytes 4.5 against 15.7. Rows of 100 bytes were slower. Placing rows of 400 bytes from sockets fell from 8.3 ms a batch to 6.2. **From the cache it rose,** from 9.5 to 11.2, perhaps since that does not prefetch the two lines that a row shares. A server on the same host was not measured. |

## The order of a request

A node's answer now finds its place whatever the order, so we could try several. One build (`c877193e`) had them all, and changed every 3 s. The graph had 1.2 million nodes. Figures are ms a batch over the order of labels.

| order | servers | trainers | |
| --- | --- | --- | --- |
| Rows, subgraph by subgraph | -1 and +3 | +6 and -3 | We had expected servers to gain 6 ms from long runs of one time, and 20 with 64 partitions. There, finding rows took 23 ms either way. |
| Rows, by their subgraphs' times | -4 and +9 | +11 and +23 | |
| That, and draws by handle | -24 | +27 | The edges are then gathered from all over the answers. |
| Draws and rows by handle | -65 | +60 | Most of the gain is from repeats and dense pages, which a graph of billions of nodes lacks. |

Where there are two figures, the second is with the servers' new code, on a machine so crowded that it resolves only about 10 ms. None was kept.

## What gained nothing

| tried | result |
| --- | --- |
| Huge pages for the trainer's working memory, through glibc's tunable | No pass changed. The shared matrix already has them at both ends, and a warm trainer has about 20 page faults a batch. |
| Other tables for a whole batch's labels, in a probe with 600,000 edges | 8.0 ns an edge today. Linear probing took 7.8, buckets of four 6.9, and 32-bit words 8.1. Even an array indexed by the handle took 7.3, so the miss is all that counts. |
| A subgraph's table with 16-bit words; one without a dependence between neighbors | 3.4 ns; 3.1 ns before it had dealt with collisions. |
| Streaming rows of 32 bytes | 11.5 ns a row against 8.3. |

## Not built

| option | why not |
| --- | --- |
| Calls that read each table's pieces where they lie | It saves copying about 17 MB, by our count, which is 2 to 3 ms. Slices, convoys and crews all expect one column for each partition. |
| Streamed stores for the edges' arrays | In a probe, 16 MB took 0.5 ms against 0.9. A batch has 50 MB of them, which would first have to be staged. |
| Larger chunks when rows are written in place | A chunk of U32 has 54 rows, and costs perhaps 2% of that case. But two replicas must cut an answer alike, and one of them may be on another host. |

## What stands in the way

- **Instructions.** With the sibling threads busy, a loop of 20 to 30 instructions takes 3 to 4 ns. No pass has over 5 ms left, and each has one store for each column that the next step needs.
- **On one host the trainer is a fifth of M,** and a fifth of U32. The servers' copy of the rows is the largest part: 23 ms of 126, and 98 of 633. It waits for the rows that it reads, and not for those that it writes.
  With five processes in 3 GB, reading a row of 256 bytes took 52 ns, writing one 12, and the best of 27 ways to do both 65.
