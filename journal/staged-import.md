# An import on many machines

**The problem.** The importer held 32 bytes for every node, numbered nodes and versions of rows in 32 bits, and ran on one machine. `--share` divided only the building. Three billion nodes and 40 billion edges would have taken 100 GB and hours.

**The decision.** Divide the nodes into shards by a hash of the id, and run the import as stages of tasks that exchange files. No process holds anything for every node. One machine runs the same stages.

## The options

Only the last was built. The others were reasoned about.

| how a node learns about its neighbors | |
| --- | --- |
| Every worker holds every node's label and handle. | 9 GB each for 750 million nodes, and work for every node on every worker. |
| Partition a core of busy nodes on one machine, and place the rest by their neighbors. | The core is a serial stage, and a grid or a graph of small communities has none. |
| **Shards send each other the values, in an order that both already know.** | Every edge is listed at both ends, so one sort by the neighbor's id gives a shard its lists and also the order of every other shard's. A pass then moves 1 to 3 bytes for each end, and no key. No node needs a global number, which is what lifts the limit of 2³². |

Rows and edge data do not go through the shards. A slice of the input is sent its nodes' handles by position, is read again, and sends each record straight to its partition.

The partitioner had one thread decide every move, to keep the loads even. But a shard is a random sample of the graph, so it can assume that the others move as it does, and count each of its own moves that many times. Only nodes too heavy for that
go to the importer: 189 moves in the first pass over 1.5 million nodes.

Workers are child processes of the servers, and fetch files through the servers' ports. A shared folder for the exchange would have needed one that takes hundreds of gigabytes, and threads in the server would have let an import run it out of memory.
A lost disk makes the import start over. Every shard depends on every other after one stage, so redoing only its part would mean keeping all earlier files.

## What each change gained

On 2 million nodes and 30 million edges in 64 partitions, on a machine so busy that only the ratios mean anything. METIS is the largest serial stage.

| the coarse graph | its edge ends | METIS, s | cut |
| --- | --- | --- | --- |
| as before | 417,000 | 17.5 | 30.9% |
| the smallest clusters heaped, up to 3% or 10% of the graph | 401,000, 392,000 | 15.9, 13.0 | 31.0%, 30.8% |
| **without pairs that have fewer edges than chance gives** | 119,000 | 5.1 | 30.5% |
| that, and 10% heaped | 93,000 | 3.3 | 31.3% |

Ending the refinement at a gain of 0.05% and not 0.01%, and the clustering at 2% of moves and not 1%, then took the cut from 30.5% to 30.6%, for about half as many refining passes.

## What it costs

| cut, one run each | before | in shards |
| --- | --- | --- |
| `payments`, 30 million edges in 64 | 30.7% | 30.6% |
| `payments`, 4 million and 50,000 edges in 5 | 24.1%, 23.6% | 24.0%, 24.5% |
| R-MAT, 8 million edges in 8 and 64 | 79.9%, 92.7% | 79.9%, 92.4% |
| `flat`, in 8 | 72.5% | 72.5% |
| `hub`, in 64 | 35.0% | 34.1% |
| 5,000 communities of 200 nodes, in 16 | 29.3% | 29.9% |
| a grid of 1,500 by 1,500 with shuffled ids, in 16 | 34.7% | 31.8% |
| the same with ids in order | 20.4% | **32.9%** |

- The old sweep went through the nodes in order of id, and gained when neighbors had adjacent ids. A hash loses that.
- On `hub`, whose longest list is more than a partition's share, the entries were 0.95 to 2.07 of the mean, and are now 0.49 to 2.67.
  Three seeds of three were uneven at 8 million edges, in entries or in reads, and none at 2 or 40 million. We guessed that refinement ended too soon, but it makes all 24 passes, and each claims a gain of 2.5% and
  moves 130 to 430 heavy nodes. Their neighbors see such a move a pass late, which may be why they never settle. This is open.
- One machine needs 32 bytes of scratch for each edge, or 22 in several passes, where it needed 12. On 30 million edges its user time stayed at 28 s, and its system time went from 3 to 8 s.

## What went wrong

- An import that started over asked a server for a new worker before the old one had ended, and was refused. A worker now answers its dismissal only by ending.
- METIS prints complaints on standard output when it cannot balance a star, which spoiled `--json`.
- A restarted worker is given its whole order again, with the files to delete. One stage wrote a set that its own order deleted. Found by reading.

## Left undone

- String ids, and the nodes of a graph without a table of them, are still collected whole by every process as it opens the input.
- A list is held whole while it is written.
- Delta tables are still refused. `delta_kernel` 0.30 is well kept, but with our version of Arrow it needs another version of `object_store`. We did not try it.
- An export writes several files at once, but from one machine.

## The question for separate machines

Does a graph of 750 million nodes and ten billion edges import in under ten minutes on 64 machines of four cores, 16 GB and about 20 GB of free disk, and can 200 trainers then read it through the death of a server?
Its three copies take 600 GB, so one machine cannot hold it. And over loopback, an exchange between all workers costs none of the calls, round trips and disk writes that it does there.
Eight machines with an eighth of the graph have the same load each, and come first.

## The answer

Yes: see [benchmarks/import](../benchmarks/import/README.md). Eight machines took 234 s for an eighth of the graph, and 64 took 259 s for all of it.

By arithmetic, each machine receives about 22 GB: 5 of edges, 6 to 7 of labels, 4 of handles, lists and rows, and 6 of replicas. One of the eight took in its edges at about 150 MB/s with all four cores busy, a third of that in the kernel.
At that rate the network alone would take 150 s. While partitioning it was a third idle: a round has one task for each core, which first fetches and then computes, and then all wait for the slowest machine. Fetching ahead is the next thing to try.
