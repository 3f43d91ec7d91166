# Pages, and lists that are empty

**The problem.** A row's history doubled when it was full. So one small write could need as much memory as all the histories that it touched, and what a replica held depended on
whether it had grown or been loaded. Several bugs came of that, and each fix added a guess about room to grow. [The last](bugs/restart_of_several_partitions_stops_writes.md) stayed open.
And an empty neighbor list cost up to 57 bytes, which a node would pay for every relation.

**The decision.** A history is a tree of pages of eight records, so its memory depends only on its length. The guesses are deleted. The pieces of the directory still double,
but are of unequal sizes, so they do it one at a time. A list has one word, with 34 bits for its start and 30 for its tail. If half of a stripe's lists are empty, those have only a bit.

**The result.** Resident bytes for each of 8 million nodes with empty lists and a window, from `cargo bench --bench kernels -- empty`. 56 of them are not the lists'.

| | `0a047371` | now |
| --- | --- | --- |
| opened | 73.1 | 57.5 |
| after one list in a thousand was written to | 113.3 | 59.2 |

On disk an empty list still takes 8 bytes.

## What it costs

The machine was heavily loaded, so these are CPU times as a ratio to those of plain arrays in the same process. Differences of a tenth are noise.

| a graph without times | `0a047371` | now |
| --- | --- | --- |
| draws, in two settings | 0.99, 1.20 | 0.90, 1.14 |
| draws 20 seconds back | 2.85 | 3.02 |
| draws after compaction | 1.07 | 1.07 |
| rows, in two settings | 1.59, 1.79 | 1.42, 1.73 |

With times, cachegrind counted 3 to 5% more instructions in reads, and about 7% fewer misses of the last cache. Finding a list went from 28 instructions to 50.
In one run, rows as of a time took 15 to 30% more CPU time, which the counts do not explain. Batches a second were not measured for this change alone.

A stripe can now hold 17 billion entries at most. The table of slots under `--drop-idle` is still rebuilt at once, and a replica sets room aside for that.

## Options

All of these were *reasoned about*.

| option | why not |
| --- | --- |
| Histories in size classes that grow by an eighth | Less is wasted, but a write still copies a whole history, so its need has no bound. |
| The bitmap in every stripe | It puts a dependent read before each draw, also where no list is empty. |
| A separate array that leads to each list's tail | A second miss for each draw, and four bytes for each empty list. |
