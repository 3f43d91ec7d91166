# Packing rows by their usual values

**The problem.** At 256 floats under TLS, most of a batch's CPU goes to encrypting and copying rows, and between machines their bytes are the limit.
Real features are not random. A count or a flag mostly holds one value, which after standardizing is no longer zero.

**The decision.** A row travels as a mask and the values that differ from their column's usual one. The client learns the usual row, and sends it with each call.

**The result,** by itself, with a temporary switch in one build. The graph had 2 million nodes and 256 floats (`--rows tabular`), under TLS and writes, on 8 cores of a busy Xeon. There was one run of each.

| a batch | plain | packed |
| --- | --- | --- |
| MB over the network | 241 | 129 |
| the trainers' CPU, ms | 186 | 147 |
| the servers' reading, ms | 135 | 114 |
| batches a second | 19.1 | 23.9 |

Those runs were unchecked. A later one, with a faster cipher and [the new prefetching](row-path.md), gave 30.9 a second, and all 303 batches were right. The faster the cipher, the less CPU packing saves.

## Which code

| ratio, in chunks of 56 KiB | lz4 | zstd 1 | the mask |
| --- | --- | --- | --- |
| Tolokers, 10 columns | 2.35 | 3.89 | 2.67 |
| 64 aggregates of AMLSim's payments | 2.56 | 3.54 | 1.43 |
| the same, standardized | 1.59 | 1.92 | 1.43 |
| normal random numbers | 1.00 | 1.08 | 0.97 |
| GB/s to pack, in a probe on Zen 5 | 0.5 to 0.8 | 0.3 to 0.4 | 29 |

The general codes shrink more, but lz4 would take a server over 300 ms for each batch.

| GB/s to pack and unpack, within the Xeon's cache (the ignored test `speed`) | portable | AVX2 | AVX-512 |
| --- | --- | --- | --- |
| 32 bits | 1.7, 7.8 | 14, 22 | 16, 36 |
| 16 bits | 0.8, 3.9 | 9.6, 11 | 15, 34 |
| 8 bits | 0.4, 1.8 | 6.6, 7.3 | 15, 34 |

One busy core of that machine reads memory at 10 GB/s, so the AVX-512 kernel waits for memory. The portable one does not: **on ARM, packing costs a server more CPU than it saves,** and pays only where the link is the limit. A NEON kernel would be the AVX2 one with other names.

## Who knows the usual row

| option | why, or why not |
| --- | --- |
| The import finds it, and the schema holds it. | It would not follow writes, added groups or conversions. Not built. |
| Each server learns it, and sends it with each chunk. | A chunk has only 55 wide rows, so that costs 3%. It needs state for each graph, group and type. Not built. |
| The client learns it from 256 rows of a batch. | **Kept.** Servers keep nothing. An old server ignores the field, and says by its reply that it did not pack. |

We first keyed the usual rows of a call by their table. But batches that share a call may have learned different rows for one table, and one would have been unpacked with the other's. They are keyed by section.

## The workload

In the two real tables, 33% and 68% of the values are usual. In `--rows tabular` each column's share is spread evenly from none to all, so half are, and it packs 1.88 times.
Its rows are independent. In real data the busy nodes, which batches read most, probably have fewer usual values.

The default rows are random bits, and nine in ten of those round to zero in 8 bits, which would have flattered packing. So narrow types are measured with `--rows normal`.

## What gained nothing that we could measure

A packed chunk is half the size of a plain one, so two are now sent together. The kernel took 29.6 ms against 32.2, but everything else was 8% faster in that run too. It was kept, since it halves the system calls.

## On Zen 3

In alternating runs (`git show e027503d:benchmarks/one-machine/README.md`) on a processor without AVX-512, the bytes fell by 46% and the batches rose by only 7%. That machine has not been profiled. The AVX2 kernels explain about 50 ms of the 130 that are missing, by their speeds above.
