# Only hot rows are deduplicated and cached

**The problem.** For a batch as of a time, the client asked when each remote row's version starts, and put all of them in a hash table. That took 43 ms of its CPU and made the servers search twice, to save a tenth of the bytes.

**The decision.** A row is *hot* if its handle is low enough for the cache, or if the batch has its node three times. A byte of count for each hash finds the second kind, and so covers popular nodes that were written after the import.
Only hot rows are asked about, deduplicated and cached. If the batch's times lie in one or two steps, the step names the version, and that round of calls is left out. Small requests treat all rows as hot.

**The result,** for `shoal bench --timed --sockets-only` on 1.5 million nodes, with both builds side by side on a very busy machine, once. It includes [sealed rows](sealed-rows.md) and [the new search](time-search.md).
A prototype of this change alone took 0.81 of the CPU.

| a batch, all checked | `0a047371` | now |
| --- | --- | --- |
| CPU, ms | 347 | 259 |
| MB over the network | 103.4 | 101.5 |
| rows from the cache | 9% | 10% |

We expected more bytes. Probably the cache, which is no longer offered every cold row, makes up for the repeats that are missed.

On the same host, where this change does nothing, three such pairs gave 296, 257 and 309 ms for the old build and 336, 286 and 302 for the new, at 5 to 20 batches a second. **So no gain was shown there.**
At such rates the servers' upkeep is much of each batch. In a profile of the last pair, the searches for rows and times fell from 5.9 to under 4.5 times the cost of the batch's digest, and scrubbing had grown.
The scrub of sealed rows has prefetched since. It must be timed again on a quiet machine.

| option | why not |
| --- | --- |
| No deduplication or cache | A prototype took 0.79 of the CPU, and moved 11% more bytes. |
| Hot by handle alone | It misses written nodes. |
| Always naming a version by its step | *Reasoned about.* A row that seldom changes would be fetched and cached once for each day. |

## A tighter rule

With times spread over 15 steps, the search still took 33 ms to save 14 MB, which cost about 16 ms to move. A popular node has another version in nearly every step, so three appearances seldom share one.
A node is now hot at 2 appearances plus a third of the steps, or if the cache has room for half of its versions.

| 2 million nodes under TLS, one profile each | MB a batch | the client's CPU, ms |
| --- | --- | --- |
| three appearances, or a handle that fits the cache | 105.2 | 127 |
| six appearances, or an eighth of those handles | 106.4 | 103 |
| nothing is hot, and sorted as below | 117.7 | 105 |

The machine was busy, and about half of that difference in CPU is noise: the stages of the search itself went from 30 to 18 ms.

- **Asking for rows in order of their handles lost** (commit 14eb276a). The servers' searches fell by 5 to 8 ms, and a radix sort with its scattered times cost the client 8. The search for a version is limited by its instructions, and not by misses.
  Servers that read their disks get that sort in place of a slower one.
- **Labelling subgraphs with the branchless table** of plain batches gained nothing: 6.6 ms against about 6.9. It stays, since there is now one table. Storing whole buckets, so that no address depends on a load, was a fifth slower in a probe.
- Checking that each row's node existed by its time cost a miss, or 3 to 6 ms a batch. The latest creation among each 4,096 slots now answers for most.
