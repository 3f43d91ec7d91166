# Which past rows a cache should keep

**The problem.** On 64 machines, 7% of a shuffled batch's rows came from the cache, where an ideal one of that size would give about a fifth.

**The decision.** The requests decide which group gets the room. Where a batch's times are spread over several days, each popular node has a place for each day, and the places do not collide.

**The result.** On 600,000 nodes with a cache of 6%, 13% of the rows come from it in place of 5%. That is 16 MB, and an ideal cache would give 17. By the counts below, a batch at full size saves about 12 MB more than before. Nothing was run at that size.

## What the hubs allow

These are MB of a batch that an ideal cache saves, with 43 bytes of bookkeeping a row. They were counted from the generator's distribution, without building the graphs. The rule of square roots gave merchants 8% of the room and accounts 82%.

| nodes, cache | seeds, days | merchants, with 8%, 50% and 95% of the room | accounts, with 8%, 50% and 82% |
| --- | --- | --- | --- |
| 2 million, 2% | shuffled, 15 | 4.2, 9.4, 13.1 | 0.2, 1.3, 2.0 |
| 12.5 million, 6% | shuffled, 15 | 10.8, 22.9, 29.6 | 0.7, 3.4, 5.3 |
| 50 million, 6% | shuffled, 15 | 15.2, 28.5, 35.2 | 0.8, 3.9, 6.0 |
| 3 billion, 2% | shuffled, 15 | 19.5, 29.5, 34.1 | 0.4, 1.7, 2.5 |
| the same, with 13 edges a node and 28% of rows new each day | shuffled, 15 | 12.3, 18.3, 21.0 | 0.2, 0.8, 1.1 |
| 3 billion, 2% | home, 1 | 43.4, 54.5, 56.4 | 25.6, 72.1, 90.7 |

So shuffled seeds want all the room for merchants, and [a mirror](mirror.md) wants it for accounts.

## Dividing the room

| option | why, or why not |
| --- | --- |
| A third for merchants, always | *Counted.* It gives shuffled seeds half of the gain, and costs a mirror a little. |
| Narrow rows borrow the wide rows' places | *Counted.* They would use 57% of each, for the same half. |
| One segment whose sets each belong to some group | *Reasoned about.* It never needs a refill. But sets would have several layouts, under a lock that readers do not take, and a device's cache would need the old one. |
| **One group may be favoured with seven eighths** | Each large request samples 512 handles of each group, and counts how many would be low enough under each choice. |

A host's trainers keep the choice in one shared word, so they go on sharing their caches. The first large request makes it. It changes once another would have saved as many bytes as the cache holds, beyond a margin of a tenth.
So a validation pass does not cost a training job its mirror, unless it is long enough to repay that. After a change, a process that does not read keeps the old segments, and the host has both until it does.

## Placing the rows

A popular node has a new row nearly every day. Those were placed by a hash, in sets of three, so 22% of them found no room. Half as many again were tried as would fit, and every miss cost a question to a server.
We simulated the merchants' look-ups, with independent draws by degree. These are thousands of rows a batch, in batches 21 to 40.

| | 2 million nodes: hits, questions | 12.5 million: hits, questions |
| --- | --- | --- |
| by a hash, trying 1.5 times the room, as before | 97, 32 | 202, 48 |
| by a hash, trying 1.0 times | 93, 15 | 197, 25 |
| by a hash, asking in one batch of four | 97, 8 | 194, 14 |
| an array of nodes and days | 109, 0 | 217, 4 |
| **each day a run of sets, which begins at its multiple of the golden ratio** | **105, 3** | **213, 9** |

The array needs all trainers to agree on the number of days, and is emptied when that changes. The runs need nothing. Questions also find a batch's repeats, which gave the first row 13 and 2 thousand more.
Once the cache lacks under one row in 64, only one batch in eight asks, so the others have one round of calls fewer.

A partition's part of the room went by the square of its part of the batch. With 64 partitions and 1,024 shuffled seeds, those differ by chance, so each batch would have had other low nodes. Only a partition with twice the usual rows now gets more.

## Each change by itself

These are single profiles of U8 on 600,000 nodes with a cache of 6%, on a busy machine. The last two rows do not count repeats, which only a small graph has.

| | rows from the cache | MB | calls | the cache's ms of the trainer's CPU |
| --- | --- | --- | --- | --- |
| neither | 5% | 163.5 | 47 | 11 |
| a favoured group | 12% | 156.1 | 46 | 22 |
| the new places alone | 5% | 165.0 | 40 | 6 |
| both | 13% | 158.4 | 41 | 11 |

With repeats counted, both gave 156.2 MB for 14 ms. In the first two rows four trainers pooled their caches. **Our wrong guess** was that a favoured group alone would gain on a fast link too. Its questions cost what its hits saved.

With 64 partitions, 500,000 nodes and another seed, 12% came from the cache in place of 5%, where 13% is ideal. At home, with a cache of 2%, it was 31% and 30%. Those runs were too short to show the round that is saved.

## What stands in the way

A merchant has about 13 versions in 15 days, and each doubling of the room gives only another ninth of the merchants' rows. Halving the bookkeeping would give 4% more hits.
Accounts are three quarters of the bytes, and with shuffled seeds no cache of 2% holds more than 2% of those.
