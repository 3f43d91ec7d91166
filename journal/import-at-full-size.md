# Importing three billion nodes

**The problem.** [The staged import](staged-import.md) had run on ten billion edges with integer ids. With string ids, or without a table of nodes, every process still collected all ids as it opened the input: 150 bytes a node, or 450 GB.
And nobody knew where its time went.

**The decision.** Ids are spread over the shards like everything else. Each stage reports its own time, and the changes below followed those reports.

**The result.** Three billion nodes and 40 billion edges imported on 255 machines in 1,531 s, **which misses the target of 600 s**. The changes made since should give about 900 s. That has not been run.

## Where the time goes

One run of `b7b871ad`, with 128 features of 8 bits, on machines of four cores, under TLS. Each time is until that share of the workers had finished, summed over the stage's repeats.
*CPU* is the workers' own, spread over all 1,020 cores. *Waiting* is the share of the tasks' time that they waited for other workers' files. *The limit* is the bytes that a machine receives, at the 220 MB/s that its link carries.

| stage | repeats | half, s | 90%, s | last, s | CPU, s | waiting | GB a machine | the limit, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| reading and counting nodes | 2 | 8 | 11 | 18 | 3 | 71% | 0.2 | 1 |
| reading edges | 1 | 17 | 23 | 34 | 16 | | | |
| sorting edges | 1 | 52 | 75 | 134 | 34 | 9% | 4.7 | 21 |
| clustering | 25 | 87 | 116 | 217 | 28 | 64% | 5.6 | 26 |
| sampling, merging and placing | 6 | 46 | 61 | 105 | 12 | 72% | 2.9 | 13 |
| the importer alone, mostly METIS | | | | 15 | | | | |
| refining | 96 | 284 | 361 | 659 | 91 | 58% | 7.5 | 34 |
| numbering, and sending lists and rows | 5 | 28 | 39 | 63 | 13 | 37% | 1.5 | 7 |
| building and uploading | 1 | 97 | 161 | 268 | 14 | 60% uploading | 3.0, and 6 of replicas | 41 |
| all, with 18 s for the start and the commit | 137 | 619 | 847 | 1,531 | 211 | | 31 | 143 |

The last workers were slower machines, which lost up to half of their CPU to the hypervisor. The same few were last again and again. So over a third of the time was refining after its fourth pass, and nearly half was the wait for the last tenth of the workers.

## Refinement that did not end

It made all 24 passes, where an eighth of the graph in 32 partitions had made four. We suspected heavy nodes again, and the size. It was neither: 27 million edges in 255 partitions do the same on one machine.

| after pass | 3 | 5 | 7 | 24 |
| --- | --- | --- | --- | --- |
| the gain that the shards claim for it | 0.88% | 0.53% | 0.43% | 0.38% |
| the real cut | 39.4% | 38.6% | 38.2% | 37.4% |
| moves of heavy nodes | 4,604 | 2,770 | 1,880 | 450 |
| the fullest partition's nodes and entries, over the mean | 1.03, 1.22 | 1.03, 1.22 | 1.03, 1.22 | 1.03, 1.21 |

Late passes claim 0.37% each and deliver 0.05%. A level gain ended refinement only below 0.25%, and now does below 1%, which here is after pass 9. A graph of over a billion edges gets four passes, or eight while its nodes are uneven.
That should save 550 s above. On the small graph it would cut about 1.5% more of the edges. What it costs at full size is not known.

## String ids

A string's integer is its hash unless another has taken that, which among three billion happens about every other import. So only the displaced strings need a table, and every order carries it.

| how an edge's end is known to be its node, and not a string with the same hash | |
| --- | --- |
| Send the string. | *Reasoned about.* Exact, but 46 more bytes an edge, and another reading. It is what nodes without a table get, since their strings must be collected anyway. |
| Compare two sums of hashes. | *Reasoned about.* Free, but it cannot name the row. |
| **Send 31 bits of a second hash.** | 8 bytes an edge. A wrong string passes only if it matches in 94 bits. |

The table of names is built straight from the shards' files. A second import of it would have needed a second crew. [The measurements](../benchmarks/import/README.md#string-ids) have the memory.

## The other changes

Local figures are single runs on a busy machine, so trust their bytes, and their CPU only roughly.

| change | what it gained by itself |
| --- | --- |
| The coarse graph samples the edges to 16 shards, and not a few edges to each. | A quarter of the bytes with 64 shards, and the same cut (30.8%). By arithmetic 1.9 GB a machine above. |
| A graph with edge data sends its neighbors a partition, and not a handle, to count the cut. | By arithmetic, 3 bytes for each end. |
| Short loops over the sorted keys, prefetching of the queues of labels, and files loaded without a copy. | Measured together, on 30 million edges: sorting 11.7 to 7.6 CPU s, clustering 7.4 to 5.7, refining 6.7 to 4.1. |
| Two tasks for each core, buckets fetched and sorted ahead of the builder, and building beside a replica. | Measured together, on other machines than before: half of 32 builders ended after 72 s, where all had taken 85 s. But a slow one took 171 s. |
| A worker that has been slow builds fewer partitions. A shard fetches its keys once. A task asks a quarter of the servers at once. | Not measured. |
| Ends are packed by column. | By arithmetic, 16 bytes an edge in place of 32 with ids below two billion. With ids of 63 bits it is 30 from 256 shards on, which the table confirms, and still 32 below that. |

**Why scrambled ids keep 30 bytes.** A list is in order of its neighbors' ids, so each end needs the other's 63 bits. A fingerprint in place of its own id would make it 26, at the price of a table of ambiguous ones and a way back when a stray id matches.
Sending only the own id and exchanging ranks afterwards moves 25, but holds as much on disk at its peak. Neither was built.

**Handles beyond 2³².** Each took 12 bytes in a read, and now takes as many bits as the largest of its block: 35 among 18 billion. Requests needed no new format, since servers already accept a row number whose handle is wide.

## A lost disk still restarts the plan

A killed worker or server repeats only its unfinished tasks. To survive a lost disk in the same way, every worker would have to keep a second copy of its lists on another: 10 bytes an edge, or 7 s of every link above, and the same for each pass's labels.
If a machine is lost once a year, one of 255 is lost in 0.7% of imports of 15 minutes, and costs about eight minutes: 3 s on average. So the copy would cost more than it saves. Partitions that were delivered are not built again in either case.

## An export still runs in one process

`shoal export` reads a pinned epoch as a client, and writes the files on one machine. Running it on the servers was not built, and nothing below was measured.
The user's 40 billion edges and 3 billion rows are about 2 TB, or 25 minutes of one link of 10 Gbit/s. Half a year of their history is forty times that, which is more than one machine's disk holds.
[Backups](backups.md) already copy from all servers at once, so what remains for an export is a renewal, or leaving Shoal. We put the import's tail and the batches first.

It would take three things. The import's workers would each scan their own partitions, and write to a folder that all can reach, so a server needs the right to write there.
The sort by time would become a stage like the import's, with a range of times for each worker. And the digest that proves a copy whole would be added up from the workers' parts.
The far ends' ids are the hard part: half of the cut edges need a look-up on another server, which the import's workers would have to exchange in bulk.

## What stands in the way

Later entries take up [the tail](import-tail.md) and [the cut](import-cut-at-full-size.md).

- **Slow machines.** Shards are dealt by their number, so each stage ends with its slowest worker. Moving shards needs a table of which worker has which file, in the checkpoints and in the orders. That is the next thing to build, and is worth up to 400 s.
- **Small fetches.** A task asks each of 255 servers for 16 pieces of 5 to 14 kB, twice in a round. One call for all of a worker's tasks would make an eighth of the calls.
- **Labels are sent whole in every pass.** Sending only the changes should halve those bytes, but the receiver would have to keep the last ones.
- **A partition is uploaded only once it is whole,** and its builder waits for the slowest of three replicas.
- **The cut was 47.2%,** where the planted regions cut about 30%, and the small graph 37.4%. One suspect is that 180 nodes begin with each of the 2²⁴ labels.
- **The longest list has 200 million entries,** and its partition 1.53 times the mean.
