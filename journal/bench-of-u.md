# Measuring the batch that a fraud model asks for

**The problem.** The batch that matters has types and times together, and is read under TLS while several feeds write. We call it U. `shoal bench` refused `--typed` with `--timed`, so U had never been measured
or checked under load. And the last round's gains had vanished in runs of 10 s, which vary by a fifth.

## U is a size

`--size U8` and `--size U32` set ten options at once. A separate `--preset` would have had to say what it does with `--size`. As a size, every number can still be changed by its own option, which is how the tests run it with 3,000 nodes.
U32 has half of U8's nodes, because each node has four versions of its row on average, and each of those three replicas.

The cache used to be 2% of the rows as float32, also when they were stored in 8 bits. That gave U8 8% of its rows, where a graph of 3 billion nodes allows 2%. It now follows the stored type.
So figures of U8 from before this change had four times the cache, and do not compare. Runs that read float32 as 8 bits are as they were.

`--one-day` keeps all seeds' times in one day. With home seeds, a prototype of this benchmark gave 1.53, 1.48 and 1.43 times the shuffled rate on U32, and 1.15, 1.02 and 1.16 on U8. Most of that is rows that a small graph repeats.

## Feeds

A feed writes under a bookmark, so it has one call in flight. The schedule has 100 writes a second, which gives each of four feeds 40 ms for each. A timed write takes about 100 ms under load. The options were:

| option | why not, or why |
| --- | --- |
| Fewer and larger writes on a fixed schedule | The size would have to suit the slowest build, and a feed that has stopped could hardly catch up. |
| More feeds | The workload has four. |
| **Each call carries all of the feed's writes that are due** | A consumer of a log does this. The records, their times and their number a second are exactly those of the run without feeds, so the two rates compare. |

The cost is that a run with feeds makes fewer calls than one without, and fewer still on a slow build. Each write is still timed from when it was due.
The oracle applies a call's writes one by one. That gives the same graph as applying them together, because a feed's next record is never before the clock that its last one allowed.

No feed goes idle, even one that has stopped. The oracle cannot know at which write the catalog decided that. `shoal check` covers idle feeds.
Every run writes times that continue from the import, so a second run on a graph is all late. With feeds that would measure something else, so their times go on from the latest that the graph has.
At first such a run was refused. But each case then needed its own copy of the data, a cold start, and an oracle of its own, which takes minutes to build at a billion edges.

## Python

A loader takes all of a pass's times when it is made, and derives its own random seeds. So the seeds' times are now drawn from the batch's number, and from the clock at the start of its pass.
Python digests each part of a typed batch from the arrays that it holds, and the Rust side only adds those up. The package therefore needs nothing of the oracle.

## A sample of the batches

The sample is drawn by the checker, from the system's randomness, after the run. Trainers digest every batch all the same, so a batch costs the same whether it is checked or not.
It saves only the recomputing: the oracle is still built from the whole graph and every write. A verdict with a wrong batch is never replaced, since otherwise drawing again would be a way to pass.

## The CPU of a batch

The digest took 12 of 88 ms on M and 113 of 1,620 on U32 in a profile, which would hide a part of any gain. Each trainer now reads its thread's CPU clock around the digest, and the report subtracts that.
The servers' time still includes the writes and their upkeep, which are part of what a batch costs while writes stream in.
