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

## What it cost at first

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
  moves 130 to 430 heavy nodes. Their neighbors see such a move a pass late, which may be why they never settle. That guess was wrong too: see below.
- One machine needs 32 bytes of scratch for each edge, or 22 in several passes, where it needed 12. On 30 million edges its user time stayed at 28 s, and its system time went from 3 to 8 s.

## The port

That first version was written beside other work, and left the repository with it. Meanwhile the old importer got a dozen fixes, most of them for copies of exports. The stages were then put on today's code, and each fix was made again:

| the fix | where it is now |
| --- | --- |
| A copy has its original's `row_time` and activity. A late edge keeps its ends alive from when it became known | `build/versions.rs`, which is unchanged, and `Life` in `sort/` |
| Rows and creations that wait for the clock; early rows by their own step; an added group's open past | `build/rows.rs` |
| The dates of edges without times, and repeats that merge into the one known first | `edge_data.rs`, `build/entries.rs` |
| Nodes are counted and not versions; handles of 40 bits; a long list is sorted on disk and written in parts | the shards, `sorter.rs`, `build/list_writer.rs` |
| A table of `import_features` is checked on disk | `sort/rows_alone.rs` |
| Short steps are sealed in spans | `build/segment.rs` |
| A dropped `x`; the largest schema | `outline.rs`, which is unchanged |
| The digest of the contents, the proof, former steps and feeds | `contents.rs`, `Plan::contents`, `Plan::inherit`. The rows' digests now come from the first reading |

**How we knew that nothing was missed.** With `--partitioner hash` both importers give each node the same handle. So each imported the same input into a server that had been made to choose the same id for the graph, and the files were compared.
All were equal, manifests included, for 61 exports of random graphs with types, feeds, windows, strings and added groups, and for seven kinds of generated graph.

**Hubs.** We meant to have heavy moves announced within their round, at the price of a second stage in each. Reading the cost function first showed another cause. It priced a node at the load halfway between with and without it. A hub of 1.6 shares is past the cap
of the price there, at home and everywhere else alike. Its partition sheds its neighbors to make room, so the hub then gains by moving, and the next partition is drained in turn. The cost is now the integral of the price, which makes the drained partition far cheaper to stay in.

| `hub`, 6 million edges in 64 | entries | expected reads | cut |
| --- | --- | --- | --- |
| at first | 0.49 to 2.55 | 0.92 to 1.03 | 35.3% |
| with the integral | 0.95 to 2.07 | 0.93 to 1.03 | 33.9% |
| and the price of reads capped at 2, not 1.5 | 0.95 to 2.09 | 0.95 to 1.03 | 34.0% |

On five seeds of 8 million edges, the old importer had 0.94 to 2.08 and 0.95 to 1.03, and cut 33% to 39%. The moves of heavy nodes in a pass now fall from some hundreds to under ten. What is left is a gain of 0.05% to 0.2% in every pass, from small nodes
whose shards misjudge each other. So refinement also stops when a gain of that size has ceased to fall.

**Meshes.** Shards by ranges of ids would have brought back the old 20% for a grid with ids in order. But a type with a thousand busy nodes in a row would then fill a few shards, and 20% is poor when under 1% is possible. The real loss was elsewhere. Label propagation
stops at clusters of a few nodes in a mesh, the coarse graph has room for 131,072, and the rest were heaped by hash: 47% of the edges. Flooding labels would make larger clusters, and would destroy small communities, so it was not tried. `assign/merge.rs` joins whole clusters, and only if heaps would cut over 2% of the edges.

| cut, in 16 | the old importer | at first | with merging | its passes |
| --- | --- | --- | --- | --- |
| a grid of 1,500 by 1,500, ids in order | 20.4% | 32.9% | 0.9% | 3 |
| 200,000 communities of 10 nodes | 14.7% | 12.6% | 7.1% | 2 |
| 5,000 communities of 200 nodes | 27.9% | 28.0% | 28.0% | 0 |

There are only 2²⁴ labels. So merging should gain less and less in a mesh of over about 50 million nodes, which was not tried.

**What a worker may read.** At first it read any path that the importer named, and took the importer's settings for object stores, endpoint included. That made the admin token a key to the server's files, and to whatever the server can reach. Now `--import-from` lists
the places, and a worker has only its server's settings. A place that is not allowed looks empty to a search for a description or a log. That is safe because a worker takes part only if it comes to the importer's digest of the input.

## What went wrong

- A stage's checkpoint was found by its number alone. But the number of passes over the edges is itself a checkpoint, and depends on the free disk. If that one was damaged, later ones could have been taken for other stages'. Each now holds a digest of those before it. Found by reading.
- An import that started over asked a server for a new worker before the old one had ended, and was refused. A worker now answers its dismissal only by ending.
- METIS prints complaints on standard output when it cannot balance a star, which spoiled `--json`.
- A restarted worker is given its whole order again, with the files to delete. One stage wrote a set that its own order deleted. Found by reading.

## Left undone

[A later entry](import-at-full-size.md) takes up the first and the third of these.

- String ids, and the nodes of a graph without a table of them, are still collected whole by every process as it opens the input.
- A plain list's record is held whole while it is written.
- A worker fetches and then computes, and a lost disk makes the import start over.
- A damaged temporary file makes the import start over too, where the old importer repeated only that step.

## The question for separate machines

Does a graph of 750 million nodes and ten billion edges import in under ten minutes on 64 machines of four cores, 16 GB and about 20 GB of free disk, and can 200 trainers then read it through the death of a server?
Its three copies take 600 GB, so one machine cannot hold it. And over loopback, an exchange between all workers costs none of the calls, round trips and disk writes that it does there.
Eight machines with an eighth of the graph have the same load each, and come first.

## The answer

Yes, for the first version. The ported one has not been run on separate machines. Eight machines took 234 s for an eighth of the graph, and 64 took 259 s for all of it.

By arithmetic, each machine receives about 22 GB: 5 of edges, 6 to 7 of labels, 4 of handles, lists and rows, and 6 of replicas. One of the eight took in its edges at about 150 MB/s with all four cores busy, a third of that in the kernel.
At that rate the network alone would take 150 s. While partitioning it was a third idle: a round has one task for each core, which first fetches and then computes, and then all wait for the slowest machine. Fetching ahead is the next thing to try.
