# The oracle and the digest

**The problem.** A benchmark counts only if every batch was right, but thousands of 90 MB batches cannot be kept.

**The decision.** Trainers log a digest of each batch. Afterwards an oracle, which shares no storage or sampling code with the service, recomputes every digest.

**The result.** A log takes about 50 bytes a batch. The digest costs a trainer about 6 ms, and the check about 150 ms of one core.

## Background

A speed counts only if every batch behind it was right. A batch of M is 90 MB and a run
has thousands, so they cannot be kept; whatever stands for one is computed by the trainers, inside the
timed cores; and the check must not trust any code that it checks.

## What is logged

| option | why, or why not |
| --- | --- |
| Check a sample of the batches (reasoned about) | A cache that is wrong for one row in one epoch shows in few batches. That is the bug we fear most. |
| Log seeds and writes in full (reasoned about) | 8 kB a batch and 9 MB a second of writes: gigabytes to gather from 200 machines. |
| **Log numbers, and make the rest again** | Edge *i*, write *n* of a stream and batch *b* of a trainer are pure functions, so a log has about 50 bytes for each. |

Two things resisted that. *New nodes* must be acknowledged before another write uses them, which made a
write depend on the timing of others. So writes form streams with one in flight each, and a write uses
only its own stream's nodes. *Home seeds* depend on the partitioner, which the oracle must not know. The
trainer asks the cluster, and logs its pool as gaps in a fixed order, at about a byte an account.

The generator had the same trouble. Log-normal activity seems to need a weight for each account, 400 MB
on L. But a payer drawn by weight has a normal score shifted by one, so one table of 8,192 quantiles
serves any size. Its batches on M have 352,000 nodes and 602,000 edges; the array-based generator that
defined the workload gave 349,000 and 598,000.

## The digest

A hash of the whole batch would make the oracle produce 90 MB of rows for each. A **sum of row hashes,
each scrambled with its position**, lets it keep 8 bytes a row and make none. That left the row hash.
Milliseconds for 350,000 rows of 256 bytes, best of 20, on a machine that others were loading:

| row hash | calmer moments | busier moments |
| --- | --- | --- |
| none: only reading the bytes | 3.6 to 5.1 | 4.4 to 5.3 |
| XXH3 | 5.0 | 11.8 to 15.8 |
| CRC32C | 5.7 | 9.5 to 14.9 |
| NH, vectorised by the compiler (`50bd271`) | 4.7 | 9.6 |
| **NH, written for AVX2, with prefetching** | not measured | 5.4 to 6.3 |

We expected a plain loop of multiplications to run at the speed of memory. It took as long on rows that
were already in the cache, and arranging it in lanes made the compiler transpose four lines at a time
(7.6 ms). The hand-written form is not much quicker in the cache either (4.3 ms). What it seems to buy is
prefetching across pages, so that it stays within 1.2 times a plain read when memory is contended, which
in a benchmark it always is. It costs one `unsafe` call. NH misses a changed row under one key in 2^32,
and a test flips every bit of a batch of zeros, its worst case.

The digest's time is counted in the CPU of a batch, and not in its wait.

## The oracle

Nodes, written edges and written rows are numbered in commit order, so an epoch is three counts and a
list at an epoch is a binary search. Batches can then be checked in any order, on any number of machines.
Replaying the writes and checking each batch at its epoch (reasoned about) would have been simpler, but
only the few batches of one epoch could have run at once.

We guessed 30 ms a batch. It took 221 ms of a core on M with 100 s of writes, on a loaded machine; nearly
all of it is waiting for memory. Prefetching every look-up, with a table of labels that allows it, gave
147 ms. Huge pages and keeping freed memory gave 108, but only through settings of the allocator, which
we left alone.

## What the oracle cannot see

It passes any batch that is right *for the epoch it names*, so a cluster that always answered at the
import would pass, and quickly. The report therefore also holds epochs to the acknowledgements: none goes
back, and none lacks a write older than its `lag`. And it shares the generator with the importer, so a
fault there would be in both; the generator's own tests check its distributions.

The first run of the whole system had 879 of 879 batches right, which could as well have meant a check
that cannot fail. So tests import a graph with one bit changed, and one with one neighbor changed, and
require the run to fail.

## A graph that does not fit

The oracle would need 110 GB for ten billion edges. The streaming one samples all its batches together, a hop at a time. One pass over the generator counts the lists of the nodes just reached, and further passes collect as many of
them as fit in a quarter of the memory. The generator takes 70% of the time, so the cost is the number of passes, and that falls with more memory. With 64 GB, 1,000 batches of XL took 3.1 hours of CPU, or 371 s.
With 2 GB, 125 batches of a graph an eighth as large had not finished after 52 minutes of CPU. Dividing the batches among machines does not help, since each would make the same passes.
