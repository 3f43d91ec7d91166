# The bytes of a batch

**The problem.** Between separate machines, speed is set by the bytes that a batch sends over the network. We aimed for 95 MB with shuffled seeds and 60 MB with home seeds.

**The decision.** Pack handles into fewer bits, send cache invalidations with the last hop, and offer 16-bit features.

**The result.** We missed both aims, with 100.1 and 63.7 MB. Even an ideal cache of the same size would save only 2 to 3 MB more.

## Background

Between small machines a core moves 250 MB a second, and a small call costs it 200 µs. The
aim on L, with a cache of 2%, was 95 MB a batch for shuffled seeds, 60 MB for home seeds, and 300 calls.
**We miss the first two,** with 100.1 and 63.7 MB, counting both directions.

## Where they go

L in 64 partitions on one server, 1.5 batches a second for each trainer, 30 s of warm-up, the full write
load, every batch checked (raw: `git show f4dec0a:benchmarks/bytes/full-size.tsv`). Five minutes of writes had come before,
and had made a shuffled batch 1.7% larger.

| MB a batch | shuffled | home, mean of eight |
| --- | --- | --- |
| all rows | 138.8 | 98.6 |
| rows that the cache lacks | 93.4 | 59.0 |
| their ids | 2.9 | 1.8 |
| draws, and news of changes | 2.5 | 1.9 |
| requests | 1.3 | 0.9 |
| **over the network** | **100.1** | **63.7** |

We expected to find a few MB in the ranking and the warm-up. To see, we recorded 200 batches, and replayed
them through the cache and through rankings that keep a count for every row of the graph.

| MB of rows left to fetch | shuffled | one home |
| --- | --- | --- |
| the best ranking that we found, with no bookkeeping | 88.9 | 58.9 |
| the same in the 913,000 rows that ours has room for | 90.5 | 60.4 |
| by class alone | 90.6 | 61.3 |
| ours, with no rewrites | 90.5 | 61.9 |
| ours, with rewrites | 91.7 | |
| ours, in its second ten batches | 92.7 | 62.6 |

There is next to nothing there. The cache is warm after twenty batches. Bookkeeping costs 1.6 MB and rewrites
1.2. An ideal cache's misses with their ids are 91.7 MB, before a single neighbor has been drawn. This home
leaves 59 MB to an ideal cache where the estimate had 52, and its batches have 101 MB of rows where that had 95.
The estimate was for planted partitions, which cut 29.5% of the edges; ours cut 31.1%.

## What was done

**Handles are packed,** 128 at a time, in as many bits as the largest needs. A request names rows and not
indexes, since a piece is of one partition. On L that is 20 and 26 bits for 32: 1.2 MB, by arithmetic.

**News rides on the last hop.** It had a round of its own, to a third of the servers. A batch is now five
rounds, and on a tenth of L with 64 servers 159 calls, or 129 with home seeds.

## What was not

By arithmetic, all of these together would still leave a shuffled batch over 95 MB.

| idea | saves | why not |
| --- | --- | --- |
| sort each request, and send differences | 0.4 MB | a sort of 365,000 rows for every batch |
| eight ways to a line of bookkeeping | 0.5 MB | epochs would have to wrap around |
| a shorter form for neighbors in the same partition | 0.3 MB | a branch for each, at both ends |
| pack ids | nothing here | they are scrambled over 63 bits. Dense ids would save 1.5 MB |

We looked again for trainers beside servers, where a batch is 42 MB. A code for neighbors that uses both their partition and how hot they are would
save 0.4 MB, and sorted requests 0.2 MB. That is 1.5% together, for about 4 ms of CPU, so neither was built.

**16-bit rows** halve the rest. The owner converts each row as it gathers it, and the cache holds what was sent, one cache for each type. Keeping a
second, narrow copy on the servers would save the conversion, but take half as much memory again. The oracle rounds by arithmetic and the service by
bits, and a test holds them to the same answers on three million values. The runs (`git show f4dec0a:benchmarks/read-cpu/README.md`) have the examples' scores.

What does save bytes is memory, and company. Three trainers that pool their caches leave 74 MB of rows and not
91, or 44 and not 61 with home seeds. See also [halos.md](halos.md) and
[shared-randomness.md](shared-randomness.md).
