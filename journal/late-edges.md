# A late edge keeps its time

**The problem.** An edge that arrived after the clock had passed it was stored with the clock's time, for good. With one consumer for each Kafka partition, 75% of a backlog's
times were rewritten, by a median of 90 seconds.

**The decision.** Lists stay in order of that later time, now called `known_at`, so searches, windows and draws are as they were. The own times of a stripe's late entries
are in a column of their own, with a bitmap and a running count to find them. A tail has a parallel array of delays, which is mapped when its first late entry arrives.
A stripe without late entries has the same files as before.

| where the own time could go | cost if none is late | if 1% are | if all are |
| --- | --- | --- | --- |
| beside every neighbor | up to 8 bytes an entry, and fewer times in each line that a search reads | the same | the same |
| a dense column of delays, in stripes that need one | nothing | 1 to 8 bytes an entry | the same |
| sorted pairs of position and time | nothing | 0.16 bytes, and a binary search for each pick | 16 bytes |
| **a bitmap, and the times of the late** | nothing | 0.33 bytes | 8.25 bytes |

Only the last was built. Its figures are measured, and the others are arithmetic.

## What a draw costs

Instructions under callgrind, for 204,800 picks with a fanout of 5 from lists of 22 entries, a tenth of which are in tails. Cache misses were not measured.

| graph | before | first version | now |
| --- | --- | --- | --- |
| without times | 29.12 M | 30.08 M | 29.22 M |
| with times, none late | 31.79 M | 32.89 M | 32.03 M |
| 1% late | | 63.8 M | 49.3 M |
| all of the stripe late | | 66.2 M | 61.6 M |

We guessed that asking each list's stripe whether it has late entries would be free. It cost 22 instructions a list, or 3.3%, even without times. The question is now asked once for a
whole draw. The first version also looked each mark up three times, to prefetch it, to prefetch its time and to read that.

A graph with some late edges still pays for one more cache line a pick. A spare bit in each entry would save that, and is the next thing to try.

## Exports

An export has both times, and an import orders lists by `known_at`. An ingest must give the same graph, so a write may state its edges' `known_at`. That also ended a
second rewrite: an ingest and the example consumer each raised a record's time to the latest one before it in the same write.
