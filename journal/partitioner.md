# The partitioner

**The problem.** A graph of 40 billion edges does not fit in a partitioner's memory, and its partitions must be balanced in nodes, edges and reads at once.

**The decision.** Stream the edges from disk: cluster the nodes, partition the graph of clusters with METIS, and then move single nodes.

**The result.** It needs 8 bytes a node. On graph M it cuts 30.7% of the edges, where the in-memory KaMinPar cuts 30.3%. On graphs with a dense core, our stricter balance costs up to half as many cut edges again.

## Background

An in-memory partitioner needs the graph in memory, tens of bytes an edge, and we have 40 billion
edges. The goal was a cut within 5% of KaMinPar's from a few bytes a *node*, with three loads even at once: nodes,
list entries and expected reads. KaMinPar balances one. On M it leaves entries 13 to 26% over the mean, and on
tolokers up to 6.7 times the mean.

## Two ways, both built

Both stream lists that have been sorted on disk, and end with the same refinement: a node moves to the partition
that holds most of its neighbors, less a price for load.

- **Refinement alone**, from a hash, for up to 24 passes: restreaming, in the manner of Fennel. Two bytes a node. It
  was on main from `db290f1` until `154943d` removed it.
- **Multilevel**: label propagation into clusters, METIS on the graph of clusters, then refinement. Eight bytes a node.

| cut, % | M, 8 | M, 64 | tolokers, 8 | tolokers, 64 | R-MAT, 8 | R-MAT, 64 |
| --- | --- | --- | --- | --- | --- | --- |
| hash (by arithmetic) | 87.5 | 98.4 | 87.5 | 98.4 | 87.5 | 98.4 |
| refinement alone | **26.4** | 33.9 | **47.9** | 87.6 | **80.2** | **92.8** |
| multilevel | 26.9 | **30.7** | 48.1 | **85.3** | 80.3 | 93.1 |
| KaMinPar, nodes even | 26.7 | 30.3 | 32.3 | 77.8 | 63.1 | 90.4 |
| KaMinPar, entries even | | | 48.7 | 82.3 | 81.3 | 92.7 |

We expected the simple way to lose everywhere, and it won four columns of six, narrowly. It loses the one that
matters. With 64 partitions a region that has settled in two of them never comes together, since no single node
gains by moving: it was at 35.0% after 8 passes and 33.9% after 24, against a goal of 31.8%. The multilevel way
needs about ten passes in all. It stays.

On tolokers and R-MAT we miss KaMinPar's cut by up to half. That is the price of balance and not of streaming: it gets
there by putting the dense core in one partition, which would be one server with 3 to 8 times the lists. Told to
even out entries, it cuts what we cut, and its nodes are then 1.6 to 6 times the mean.

*Only reasoned about:* KaMinPar for the coarse graph needs CMake and TBB, and has one constraint; METIS builds
with a C compiler and has several. Streaming single edges (2PS, HDRF) would save the sort, but the segments need
the sort anyway.

## Prices, not limits

A hard limit on each of three loads blocks most moves, and cannot be met at all on a star. So a load has a price, the
fifth power of its distance from the mean, and the nodes that gain least from their place leave first. Merchants
that are paid from everywhere gain nothing from any place, so it is they that even out the entries. We did not build
hard limits to compare. The cost of prices is slow convergence, because nodes must trade places a few at a time:
tolokers in 8 went from 51.3% after 8 passes to 48.9% after 40. So refinement runs until a pass gains under 0.01%.

*Expected reads* are `d / (1 + d)`, where `d` is how often a batch would draw a node if it drew entries uniformly. We had
planned three more passes to propagate real probabilities, as SALIENT++ does. They were not needed: on M in 64 parts
the formula says 0.96 to 1.04 of the mean, and 100 real batches read 0.95 to 1.05.

## How large a cluster may grow

Cut of M in 64 parts, by the largest cluster, and by modularity's resolution:

| largest cluster, as a part of a partition | 1 | 1/2 | 1/3 | 1/4 | 1/8 |
| --- | --- | --- | --- | --- | --- |
| resolution 1 | 37.1 | 31.0 | | 31.2 | 31.9 |
| resolution 4 | | 30.5 | 30.8 | | |

Large clusters leave METIS no way to balance, and refinement then tears them apart; small ones split regions. We
took 1/3, a step back from the cliff. These constants were chosen on `payments`. On tolokers in 8, with 40 passes,
the same change gave 47.8% for 48.9%.

**One seed misled us.** All of that was on seed 1. Two runs of L then cut 30.6% and 31.4%, and M's seeds 2 and 3 gave 31.4%
and 31.6%, close to the limit. METIS's one try varies that much under three constraints. With four tries the three
seeds give 30.7, 30.8 and 30.7%. The coarse graph is small, so that costs seconds.

## The same answer on any number of threads

Parallel label propagation usually lets threads race. Here blocks propose from a frozen state and one thread decides,
at least 64 times a pass. So the assignment is a function of the graph, which is what lets an import resume and be
split with no shared state ([import.md](import.md)). METIS draws from the C library's generator, so machines with
different C libraries may disagree; the fingerprint catches that.

## Real graphs, and what to balance

We aimed to come within 1.12 times KaMinPar's cut on graphs that we did not generate, where we had 1.49 on tolokers. The gap turned out to be entirely in what is balanced. We added
`--balance nodes`, which gives our partitioner KaMinPar's one constraint, and changed nothing else.

| our cut over KaMinPar's, in 8 and 64 partitions | tolokers | AMLSim | R-MAT |
| --- | --- | --- | --- |
| our default, against KaMinPar balancing nodes | **1.49**, 1.10 | 1.01, 1.01 | **1.21**, 1.03 |
| our default, against KaMinPar balancing entries | 0.98, 1.03 | 1.01, 1.01 | 0.99, 1.00 |
| both balancing nodes alone | 0.95, 1.00 | 1.01, 1.01 | 0.25, 0.68 |
| the busiest partition's reads over the mean, if we balance nodes alone | 1.9, 2.5 | 1.0, 1.1 | 5.1, 7.8 |

The last row is why the default stays. R-MAT's cut falls to a quarter because nearly all of its edges end up in one partition, whose three servers would then do most of the work.
The estimate of reads used to assume the benchmark's batch, and now takes the user's from `--batch-edges`.

## What is left

- There is one level of clusters on disk. Beyond 131,072 of them the smallest are heaped by hash and left to
  refinement, so a road network of a billion nodes would be cut worse than it could be.
- A node with more entries than a partition's share drives others out for nothing: `hub` in 64 parts cuts 34.7%.
- One thread decides, and clustering's first pass moves nearly every node. On three billion that is minutes.
