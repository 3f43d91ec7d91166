# A row's way from the server's memory to the batch

**The problem.** Apart from the cipher and the kernel, a batch spent 20 to 55 ms in finding and copying rows on the servers, and 11 to 18 in the client's cache.

**The decision.** Prefetch a later row line by line, inside the loop that copies, converts or packs the present one. Look nodes up in the cache without branches. Fetch all groups in one round.

**The result.** The cache takes a quarter less. The servers take 5 to 9% less for this step, where a probe had promised 20%. Each is 1 to 3% of a batch.

All figures are CPU ms a batch, by symbol, on 8 cores of a Xeon whose other cores were busy. Runs of one build differ by a tenth. So the benchmark's digest, which only reads the batch once, is given in brackets as a yardstick.
It is also the roofline, since it runs at the 10 GB/s at which one of these cores reads memory.

## The servers

| finding and sending rows | bursts of 16 rows | a row at a time, to the second cache (`08f40b62`) | **a line at a time** |
| --- | --- | --- | --- |
| M, same host | 23.6 (9.4), 22.3 (8.9) | 23.2 (9.9), 22.7 (9.6) | 22.2 (9.4) |
| 256 floats, same host | 55.8 (32.0) | 54.2 (32.4) | 44.5 (27.9) |
| 256 floats, packed | 52.1 (30.7) | 50.8 (27.5) | 40.1 (25.6) |
| 256 floats, converted to 8 bits | 38.0 (6.5) | 43.6 (7.0) | 35.7 (6.3) |
| 256 floats, stored in 8 bits | | | 12.9 (6.0) |

| a probe in C, ns a row | bursts | a row at a time | a line at a time, to the first cache | the same, to the second |
| --- | --- | --- | --- | --- |
| copy 256 bytes | 42 | 33 | 38 | 30 |
| copy 1 KiB | 160 | 127 | 147 | 116 |
| stream 1 KiB | 201 | 182 | 194 | 159 |
| convert 1 KiB | 199 | 197 | 184 | 156 |
| pack 1 KiB | 196 | 182 | 193 | 145 |

Our first guess, a row at a time, only moved the stall from the prefetches to the copy. Non-temporal prefetches were the slowest of all.

Converting must read four times the bytes that it sends, which alone is 19 ms, and it now takes 24 with its prefetches. So we wrote no AVX-512 kernel for it. The rest is the index, which is a second miss for each row (5 to 7 ms), and a copy.
Rows that are [stored in 8 bits](narrow-rows.md) avoid most of this.

## The client's cache

Four look-ups in five are plain misses, and each took several unpredictable branches, and two divisions. Now one pass works out each node's set, and a second tests its four ways, four watches and four scores with no branch.
Only the other nodes take the old code. The hits are the same, at 20%.

| M under TLS | before | now |
| --- | --- | --- |
| looking up | 9.6 (8.4), 8.8 (8.1) | 8.1 (9.1), 7.2 (8.4) |
| copying the hits | 3.1, 2.9 | 2.1, 1.7 |

That is still 20 ns a node, where its 70 instructions should take about 10. Placing the fetched rows takes 5 ms for 70 MB, which is the speed of memory.

The cache of past rows had no huge pages, and did not prefetch its rows. It has both now, and neither was measured.

## One round for all groups

Each type and group took a round of its own, and as of a time two. Now they are the sections of one call, up to eight at a time, and a server on the same host gets a descriptor for each array.
A test counts as many calls for four groups as for one. We did not time it. A cluster of format 11 still gets a round for each.

One array for all groups would have needed only one descriptor, but a trainer that kept a small group would have kept them all.
