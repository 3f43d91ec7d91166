# Short times, and what else a read could still spare

**The problem.** U8 made 1.36 times the base's batches against a target of 1.5, and 1.65 at home against 2.0. On eight small machines it moved just what bare TCP does there, so only fewer bytes could help.
Its requests had 21 MB a batch there, and 5.6 on one machine.

**The decision.** A draw's times travel as distances from the least, in as few bytes as they need. A new connection uses [a table of subgraphs](time-of-a-batch.md) from its first call. Four loops do less. No batch changes.

**The result.** A batch has 5.5 MB fewer, which is 2.6% of a shuffled one and 4.9% at home. By their shares the loops save 2 to 3% of its CPU, which whole runs cannot resolve. [The benchmarks](../benchmarks/one-machine#the-targets) have the whole job.

## Each change by itself

These are from U8 with 800,000 nodes and no writes, on four crowded cores of Zen 5. A *share* is of the samples of all reading. Three profiles of one build agreed within a twentieth of each share.
Times in ns are from `benches/replay.rs`, with both builds on one core at once. That resolves about 1%, and their digests were the same.

| change | what it gave |
| --- | --- |
| Short times. The column's length tells its form, so an older server may ignore the wish. | 211 MB against 205.5, and at home 115 against 109.4. Packing and unpacking take a share of 0.6%, in place of two copies that took about 0.4%. |
| Tables on a new connection, if the cluster has level 1. A client learned of them only from a connection's first reply, and each cancelled call closes one. | 16 bytes a list and 8 a row become 2. We infer that this explains most of the 21 MB. **That cluster was not run again,** and one machine cancels too few calls to show it. |
| A subgraph's nodes are numbered by linear probing in a nearly empty table, and not by buckets of eight. | The share fell from 3.1% to 2.2%, and clearing the table added 0.15%. |
| The mirror's rows are prefetched into the first cache, and not the second. | At home the look-ups and copies fell from 6.9% or 7.7% to 6.3%. |
| Only the rows that are not sealed read their head's frame. | 90.9 ns a row against 87.6, and 70.8 against 67.7. |
| A pick's attributes are located with its entry. | 225.5 ns a list against 220.7, and 157.8 against 155.9. |
| The places of narrow rows are prefetched. | 1.75% against 1.6%, which is within the noise. |

## What gained nothing

| tried | result |
| --- | --- |
| Prefetching each of the mirror's rows again, eight rows ahead | Worse: 7.8% and 8.7% against 6.9%. **Our wrong guess** was that the rows came too late. Prefetches into the second cache seem to be dropped, however often they are made. |
| Bursts of 32 of those rows | The same as bursts of 128. |
| Reading each line as it is prefetched | The wait moved to that loop, for the same sum. |

## The first version

Reads are not why M was slower over sockets. Both builds ran at once on the same four cores, with a million nodes and no writes. Reading took 74 ms of CPU a batch in `aad1a64`, and 66 now.
With 50,000 edges a second, the first version kept its 21 batches a second and ours fell from 26 to 13. That was once each, on cores that other work shared, so we took the difference to be in the writes. [It is not](cheap-epochs.md#m-against-the-first-version).

## Beside PyG

On U32 from one host, Shoal made 22.6 batches a second and PyG 20.3, in one run each with 953,000 nodes a batch. A batch has about 700 MB of rows, which both must copy once. Shoal also takes writes, keeps
a version of each row for each day, and reads every byte again for its digest. That took 113 ms of a batch in an earlier profile, of the 701 that it has now. This case has not been profiled since.

## What stands in the way

These are shares of all reading in a shuffled batch, before the changes.

| | share | what could still go |
| --- | --- | --- |
| TCP in the kernel | 21% | Nothing that we found. A quarter is copies and cleared pages, and the rest goes by the packet. |
| the cipher, and rustls's four copies | 10%, and 3% | Three of the copies, once rustls 0.24 is released. |
| draws | about 21% | No line has a twelfth of it. A list whose times span sealed and unsealed entries is searched twice. |
| finding rows, and copying them | 12%, and 7% | Three dependent cache misses find a sealed row. [One line for each node](serving-u.md#not-built) would save two. |
| the trainers' labelling, dealing, placing and edges | about 15% | No pass has over 3%. |

So no single change is left that would give a tenth, but for sending repeated rows once, which [only a small graph has](flat-picks.md#not-built).
