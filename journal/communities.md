# Seeds by host and by community

**The problem.** Trainers beside servers, with seeds from their own partition and one pooled cache, made three times as many batches as
trainers on machines of their own. But a user had to arrange all of that by hand, and the seeds of a batch still came from a whole partition.

**The decision.** `locality=True` gives each rank the seeds of its own host's partitions, and the host's cache sizes itself.
`locality="community"` also takes each batch from one community of the partition. A node's community is part of its row number.

**The result.** In a replay of L's batches, seeds by community make a batch 21% smaller, and leave 10 to 14% fewer bytes to fetch. On the
fraud example they do not change the model's score. [benchmarks/full-size](../benchmarks/full-size) has the figures from real machines.

## Where a community is stored

| option | cost |
| --- | --- |
| A byte for each node in the directory. | Another column to store, send and look up. Not built. |
| Number a partition's rows community by community. | The hot rows are no longer first, and the cache and the servers' memory both rely on that. Not built. |
| Cut the partition into communities of equal size, and interleave them. | The community is the row number modulo their count. Nothing is stored. **Kept.** |

Equal sizes mean that a large natural community is cut into several, and that one in a few holds the ends of two natural ones. Neither
does harm, because the nodes are first lined up so that neighbors in the line are neighbors in the graph. That order comes from the partitioner's
clusters, which are merged smallest first by modularity, as in Rabbit Order. Within each community, rows still go by descending degree.
The interleaving costs the cache 0.2 to 0.5 MB a batch, out of 90.

A partition has up to 256 communities of at least 4,096 nodes. A node that is written later gets the next free row number, so its community
means nothing until the graph is imported again.

## What it saves

MB of rows for one batch of L, replayed through the real partitioner and cache (`git show f4dec0a:benchmarks/cache/README.md`):

| seeds | in the batch | fetched by a lone trainer | fetched by three trainers beside a server |
| --- | --- | --- | --- |
| shuffled | 136 | 90.1 | 70.2 |
| from the home partition | 102 | 57.9 | 35.9 |
| from one community of it | 80 | 49.6 | 32.4 |

We had expected the partitioner's cut to explain why a home batch has 102 MB where an earlier estimate had 95, and planned to improve it. Then we counted.
The generator's 512 regions lie in 514 pieces, and only 1.4% of accounts are strays in a partition that holds little of their region. So there is little to win. The
estimate was for a single partition, and ours is a mean over sixteen.

What is still fetched beside a server is mostly accounts that were drawn from merchants with customers everywhere. Those are spread over the whole
graph, so no choice of seeds brings them closer.

## Which rank gets which seeds

The ranks tell each other which partitions their hosts hold, through the key-value store of `torch.distributed`. Each rank then works out the same deal.
Every partition has three hosts, so a greedy choice can leave a host with nothing of its own. The deal therefore first finds a maximum matching of partitions to hosts.
A rank takes seeds from its host's matched partitions, then from its host's other partitions, and last from whatever is left, so that all ranks get
equally many. A checkpoint records the hosts, so a pass that is resumed on other machines still sees every seed once.

## What it does to a model

Test AUC of the fraud example after four passes, for three graphs ([raw](../benchmarks/training/communities.jsonl)). A step has 2,048 seeds.

| ranks | shuffled | `locality=True` | `locality="community"` |
| --- | --- | --- | --- |
| 1 | 0.816, 0.821, 0.826 | the same | 0.820, 0.819, 0.825 |
| 8 | 0.819, 0.818, 0.827 | 0.821, 0.821, 0.825 | 0.822, 0.820, 0.823 |
| nodes in a batch, with 8 ranks | 19,400 | 14,700 | 10,800 |

The differences are within the noise. But this graph is a kind case: fraud is equally common in every region. Where labels follow communities, a step of few ranks
is a biased sample, so `locality=True` does not deal by community unless it is asked to.
