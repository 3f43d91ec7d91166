# The cut at full size

**The problem.** [The full graph's](import-at-full-size.md) cut was 47.2%, against 29% at an eighth. We suspected the 2²⁴ labels, of which each began with 180 nodes.

**What it was.** Half of the rise cannot be avoided. For the other half we found a cause, and removed it at a 250th of the size. Whether it explains all of that half is not known.

**The decision.** In a graph of over eight million nodes, a cluster may have a sixth of a partition and not a third, and the nodes that a full cluster has no room for gather in its *annex*.

## Three suspects

All runs are of `payments`, with one seed, and with four passes of refinement as at full size.

**The labels: no.** Three million nodes in 255 partitions are cut 38.6% with a label each, and 38.2% with 16,777 labels, which is 180 nodes for each. In 32 partitions they are cut 29.7% with 22 or with 180.

**255 partitions: yes, for nine points.** We had compared with the planted regions, which cut 30%. But the 34 largest regions are each larger than a partition, and the largest fills 5.8. If they are split at random and all others kept whole,
the cut is 37.9%. In 32 partitions the same sum gives 29.1%.

**Tiny clusters: yes.** Once a region's first cluster is full, the rest of its nodes stay in stars around small merchants. Those are too small to show in the samples, and are heaped by hash. The larger the regions, the less often a second cluster takes off.

| nodes in a region | 6,000 | 23,000 | 310,000 |
| --- | --- | --- | --- |
| edges that heaps cut, before merging | 6.1% | 10.5% | 14.9% |

The last is 20 million nodes in 64 regions and 32 partitions, with the samples scaled to match. A region of the full graph has 5.9 million nodes. That run's merging sent 300 times the bids of an eighth, and its answers suggest that a quarter of the nodes were in tiny clusters.

## The options

Twelve million nodes and 160 million edges, in 255 partitions. *Fullest* is the most nodes that METIS gave a partition, over the mean.

| clusters in a partition | annexes | passes of clustering | heaped | the coarse cut | fullest | **the cut** |
| --- | --- | --- | --- | --- | --- | --- |
| 3, as before | no | 5, and one of merging | 6.7% | 41.8% | 1.10 | 41.0% |
| 3 | yes | 6 | 0.3% | 38.4% | 1.13 | 40.4% |
| 1.2 | yes | 5 | 0.1% | 35.5% | 1.39 | 48.6% |
| 8 | no | 6 | 19.4% | 50.8% | 1.02 | 38.1% |
| 8 | yes | 8 | 1.4% | 44.7% | 1.02 | 37.7% |
| 6 | yes | 8 | 0.9% | 45.3% | 1.03 | 37.6% |
| **6** | **yes** | **4** | 1.1% | 45.0% | 1.02 | **37.5%** |
| 4 | yes | 4 | | | | 38.0% |

- **We guessed that annexes alone would do.** They remove the heaps, and gain only 0.6 points. The coarse cut misleads: what matters is that METIS can pack the clusters evenly. Otherwise the first pass of refinement
  evicts nodes to wherever there is room, and the best coarse cut becomes the worst result.
- Smaller clusters alone gain most here, but triple the heaps, which grow with the regions. So we took both.
- Annexes for nodes of clusters up to half the limit, and not a tenth, gave 39.9%.
- With annexes, later passes only move nodes among the clusters of one region. So clustering stops at 12% of moves once 95% of the graph is in large clusters. If the full graph behaves alike, it saves 12 stages with the merging.
- With refinement to its end, the old way catches up to 38.1%, against 37.3%.
- With 64 regions of 310,000 nodes the cut went from 35.5% to 34.8%. With 16 regions in 8 partitions, annexes alone made it worse: 28.2% to 30.5%.

**Why only large graphs.** With refinement to its end, 1.5 million nodes in 255 partitions went from 35.9% to 37.1%. M in 8 and 64 partitions, R-MAT, `hub` and `flat` stayed within 0.2 points.

## What stands in the way

The worst cut that we could reproduce with the old settings was 41.0%, and not 47.2%. It rose with the size (38.6% at three million nodes), but the next step needs a billion edges. That run should come before the next one at full size.
