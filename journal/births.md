# Placing a node at birth, and dropping it when idle

**The problem.** A written node's handle was its id, and it lived where that hashed. An entry that named one took three times the space and a second cache miss, and it had no locality. After a month, 46% of the user's nodes would be such.
Nothing could ever be dropped.

**The decision.** A written node gets an ordinary handle. The gateway chooses its partition, and the catalog gives it that partition's next row when it commits the write.

**The result.** Written nodes are stored and read as imported ones are. With a hint from the writer, the cut is that of a fresh import. **Without one it is 1.9 times that, and the target was 1.5.**

## Where it goes

Half of a payments graph's nodes were imported, merchants included, and the rest were created by their first edge ([benchmarks/lasting](../benchmarks/lasting#placing-new-nodes)).

| newcomers placed | edges cut | over a fresh import |
| --- | --- | --- |
| by hash, as before | 72% | 2.7 |
| beside their first neighbors | 51% | 1.9 |
| beside a node that the writer names | 27% | 1.0 |
| by importing afresh | 26% | 1 |

We had expected about 1.7 from first neighbors. Three first edges in ten lead out of the region, and nothing in a single edge tells which. A merchant that is misplaced then misleads every account whose first payment goes to it. No rule at birth can mend that, so the writer
may say where a node belongs. A bank knows an account's branch. In the test the hint is an old node of the same region, which is the best case.

The other ways are to move a node once it has more edges, or to import afresh and swap. Moving changes a handle that lies in lists all over the cluster, at every retained epoch. A fresh import reaches the best cut, but needs room for two graphs,
and the writes since the export must be sent to both. It stays [the remedy](renewal.md) for users who have no hints.

A node that `create_missing` makes has no row to carry a hint, so each end of an edge may have one. A list of pairs would be shorter, but a record in a stream knows only its own edge, and a column is what a table has. An older server ignores the new fields, which is harmless.

## Who gives out the rows

| | |
| --- | --- |
| The gateway, from blocks that it has leased (reasoned about) | A gateway that dies leaves holes, and rows are no longer in order of creation, which is what lets one comparison tell whether a node exists at an epoch. |
| The owner, when it applies the part (reasoned about) | The other partitions need the handle too, for the neighbors' lists. |
| **The catalog, at commit** | The parts are stored before that, so they name a new node as "the third that this write creates in partition 5". The log of epochs has each write's first row in each partition, and every replica fills in the handles. |

Two writers may create one id at once, beside different neighbors. So a commit lists its new ids, and the epoch at which the directory lacked them. The catalog remembers ten seconds of new ids, and refuses a commit that repeats one or that looked before then.
The gateway looks again, and finds the node. A command holds 512 KiB, so a large write announces its ids in pieces first. A Bloom filter would have been smaller, but for a million ids it would clash with nearly every small write.
That was format version 8. Refusing such writes starved the large ones, and [the commit now settles the race](races.md).

A reader finds its seeds before it has chosen its epoch. That was safe while a handle followed from an id. Now the first look-up returns only nodes that exist at every epoch the reader might choose, and the rest take a second round. Imported seeds never do.

Handles have 40 bits. A stripe uses five bytes an entry once it names one that passes 32. Between processes such a handle takes eight bytes more, which adds about 9% (`git show f4dec0a:benchmarks/window/README.md`) to the bytes of a batch with rows of 64 floats.

## Dropping idle nodes

A node exists while its latest row or edge is inside the window. Its owner and its shard of the directory must agree on that in every epoch, with no message between them, so each write tells the shard the time for every id that it names.

We expected to need each node's activity *as of* each epoch. But a write is accepted only if its nodes exist: the commit carries the oldest activity that the gateway saw, and the catalog compares it with the horizon. So if a node's activity has moved on since some epoch,
the node existed then, and one number for each node answers for all epochs.

The first soak with idle nodes reported 73 wrong batches. It was the oracle, which had left out the times of imported rows (`git show f4dec0a:benchmarks/window/README.md`).

Rows are never used again, because caches and old epochs know nodes by handle. Slots are, so that memory follows the living nodes. A slot is freed once no retained epoch, pin or open view can see its node. Its list needs no clearing, since whatever is left in it is outside
the window. The price is a hash table from handle to slot, in such graphs only.

## Counting the nodes that exist

A node goes when the horizon passes it, and no write says so. So the slots in use are too high a count, as [an audit](audit.md#after-the-repeat) found. None of these options was timed.

| option | verdict |
| --- | --- |
| Read every slot for each status. | This was built first, and a review rejected it. At 140 million nodes it reads 3.4 GB on each server, in the pool that also runs fsyncs, and 64 ranks that ask for `num_nodes` start 192 scans on each. After half a second it gave the stored count as if that were exact. |
| Share one scan for each replica, at low priority. | The count would be stale or late, and the status would need a way to say which. |
| Keep the number of nodes for each time of last activity. | Every edge would move two nodes within an ordered map, which has an entry for each node if times are in nanoseconds. |
| Keep a count and the earliest activity for each block of 64 slots. | Chosen. |

A block is read again only when it gets a node, or the horizon passes its earliest activity. An edge costs nothing, the memory is under a byte for each node, and the count is exact at every applied epoch,
so a status reads one number. No format changed, since a replica counts once when it is opened. The worst case is a clock that moves so far at once that a node expires in every block, as it may if times are whole days.
That one epoch then reads all the slots of its replica.
