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
