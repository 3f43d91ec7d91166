# Old versions of rows are sealed, step by step

**The problem.** Every version of a row had a record of 24 bytes or more in memory, and a partition took no more rows at 2^30 of them. At 20,000 rows a second on 3 billion nodes,
that is after 38 to 77 days, and 180 days would need about 230 GB of index on each of 64 servers. A profile also showed the search of that index to cost 16 to 41 ms of CPU in each batch as of a time.

**The decision.** Once the clock has passed a step of `--row-step`, the versions that were *replaced* during it go into that step's files, in order of slot, with a bitmap of the slots.
The bitmaps are also kept the other way round, 64 steps to a word. A row as of a time is in the first later step that has the node, or else in the old index. An import seals its own steps.

**The result.** The index takes 2.06 bits for each node and step, which is 0.92 bytes a version if 28% of the nodes change each day. A sealed row in memory takes about 28 bytes more, in a hash table and a checksum.

| CPU ns a row of 64 bytes, read as of a random time | before | sealed |
| --- | --- | --- |
| 1 version a node, which is the floor | 48, 50 | 47, 46 |
| 4 | 141, 139 | 97, 98 |
| 30 | 170, 175 | 61, 95 |
| 180 | 223, 207 | 105, 106 |

Those are two alternating runs of `cargo bench --bench kernels -- timed` on a very busy machine. "Before" is the same code with sealing turned off.
The floor is two cache misses, the node's head and the row. A sealed row has two more, its word of steps and its entry in the table, and takes twice as long. So it is at the limit of this layout.

## By the step in which a version ends

The first plan, and the probe, filed each version under the step in which it was *written*. Then a step that leaves the window still has the current row of every node that has not changed since.
Expiry must copy those to a base file, each node's newest row is on disk twice, and a node's first row needs a side table.

Filed by its end, each version is in one place, and a step that has left the window is simply deleted. The search runs forwards, so a time before a node's creation finds its first row unaided.
The price is that a version's start is not stored. A client names a version by its start, so the servers give the end of the version before, or the node's creation, and never less than the horizon's step.

## What was hard

- **Identical files.** Replicas prune at their own pace, so a version's successor in the index differs between them. A version is sealed only if some readable epoch has both it and its successor in the window.
  That successor is never pruned first. A rewrite waits until all readers know the last step.
- **Pins.** Keeping all steps since the oldest pin would let one forgotten pin hold a history without end. A pin keeps only the steps of its own window. A read whose epoch is older than a step's versions, or whose time is before a gap,
  first asks the index for the node's newest version.
- **Slots that pass to new nodes** lose their bits in memory, and again at each start, by the epoch in the step's name.

The random histories of `graph/tests` now check rows as of a time, their starts and their listing against a model, with sealing, pins, restarts and dropped nodes.

## Options

| option | why not |
| --- | --- |
| A frame number for each version, by rank | *Reasoned about.* 4 bytes a version whether or not it is in memory, and one more miss for the rank. |
| Caching whole blocks of a file | *Reasoned about.* The rows of one day are scattered over all later steps, a few in each block. |
| The id beside each frame, to skip the head | *Reasoned about.* It saves one miss in four, about 1% of a batch, and doubles the tables. |
| Looking at two entries without a branch, and fetching heads later | **Tried, and an eighth slower** (112 ns against 100, side by side). The profile had blamed those loads, but they were waiting for memory. It is commit d6113536. |

## Short steps, in spans

A step costs files, and two bits for every node. So at first short steps were never sealed, and with the default step a partition still stopped at 2^30 versions. Now they wait until there is a version for one node in eight, and are sealed together as a *span*.
A span counts as one step in the planes. It adds a bit for each version, which marks each node's first, and each version's end in as few bytes as the span's length needs. Spans grow to a 256th of what is sealed, so a history has some hundreds at most.
An import does not make spans. The servers do, after the first write.

| option | bytes a version, computed for 180 days in milliseconds | |
| --- | --- | --- |
| the index, as before | 28 | It stops at 2^30. |
| a default step of one day | 1 | It changes what existing programs read, and integers have no unit. |
| a start for each node in a span, in place of the bit | about 8.5 | Most nodes have one version there. |
| **a bit and an exact end** | about 5.5 | Chosen. |
| ends of 16 bits, with the exact ones on disk | about 3.5 | Naming a version for a client's cache would read the disk. |

## Not done

An import still counts versions in 32 bits, so an export with more than 4 billion of them cannot be imported. A span's ends are read as a replica opens, which at 180 days of the default step is about 20 GB a replica.

## Found afterwards

| bug | fix |
| --- | --- |
| Sealed files kept their descriptors when the limit was lowered, and left none for the catalog. | They give them back. |
| A group without a past got none of the spare memory if another had one. It seemed short, so all readers were dropped. | The surplus is divided equally. |
| Sealing a large backlog copied it before any rewrite freed it, and filled the disks. | Sealing waits while the disk is short. |
