# On Zen 3, memory is the limit

**The problem.** Our roofline came from Zen 5, our profiles from a Xeon, and our figures from Zen 3. Changes that paid on the first two showed little on the third.
Packing 1 KiB took 300 ns there, four times what its kernel needs, and [we had blamed AVX2](packing.md).

**The finding.** Sixteen cores of that machine read scattered memory at 50 to 60 GB/s together, however they ask for it. The loops that copy and pack rows were already at that limit. The searches were not.

## The probe

It is `probes/memory.c` in commit 2ee26a9b. These are CPU ns an item, for two runs with 16 threads and one with a single thread. A third run with 16, seconds later, was up to 1.6 times slower, so the host's other tenants matter as much as we do.

| | 16 threads | one | Shoal, in a profile |
| --- | --- | --- | --- |
| gather 256 bytes, prefetching 16 rows ahead | 66, 70 | 25 | about 70 to 86 |
| the same, streamed into a matrix | 88, 109 | 27 | 74 to 87 |
| pack 1 KiB | 340, 350 | 135 | about 300 |

Other distances, non-temporal prefetches and touching each row's page first were all within the noise, or slower.

| one line of an 8 MiB table, in blocks of 256 | 16 threads | one |
| --- | --- | --- |
| no prefetch | 46, 49 | 24 |
| prefetch the block, then use it | 32, 35 | 19 |
| `prefetch_all`, then use it | 17, 18 | 10 |
| **prefetch 32 ahead within the loop that uses it** | 13, 16 | 7 |

## What was changed

| change | by itself |
| --- | --- |
| A row's version is found in short loops without unpredictable branches, and a run of equal times is looked up once. | With its prefetches, 1.5 times the cost of copying the rows before, and 0.9 to 1.0 now (Xeon, one profile each). |
| Those loops, and the steps of searches by time, prefetch a fixed distance ahead. | Nothing on the Xeon: the searches took 0.9 of the digest's time before and after. For Zen 3 we have only the probe. |
| Times and seeds travel as runs, and places as small steps. | A timed batch on one host moves 14.9 MB in place of 20.6, and a plain one 6.2 in place of 7.3. Coding the runs takes 1.8 ms on Zen 3, so the CPU gains only about 3 ms. |
| The client decrypts records where they arrive ([tls](tls.md)). | Its copies fell from 1.0 to 0.7 times the digest. |
| Only a sample of rows is counted to find the hot ones. | From 0.41 to 0.29 times the digest, or about 1 ms. |
| A loader fetches two batches ahead for each core. | See below. |

**Our wrong guess.** The first version (8887505a) prefetched a whole block and then used it. That is as good as any on the Xeon. Zen 3 seems to drop such prefetches, and the loads waited all over again.
The first sample took every fifth row, and a test showed that it could miss a hub that recurs at even distances.

## One Python trainer

Batches a second of 256 floats in 8 bits under TLS, on 8 cores of Zen 3. These runs lasted 4 s, and were not checked.

| batches ahead | connections to a server | batches admitted | |
| --- | --- | --- | --- |
| 8, as it was | 3 | 9 | 66, 65 |
| **16** | **3** | **9** | 72, 70 |
| 8 | 8 | 9 | 74 |
| 16 | 8 | 9 | 75, 76 |
| 16 | 3 | 13 | 77 |
| 16 | 8 | 13 | 81, 75 |
| 24 | 8 | 17 | 78 |

No setting comes near 100. A batch takes about 70 ms of the trainer's CPU, and about 10 of those are the benchmark's digest, on Python's one thread.
More connections and more admitted batches each gain about 7% here, and would lengthen every server's queues in a job of 200 trainers. So they stay as they were.

## What gained nothing, or was not done

| | |
| --- | --- |
| Linear probing to label subgraphs (`probes/labels.rs` in the same commit) | 7.3 to 10.8 ns a neighbor, against 9.3. At best that is 1 ms. |
| Dealing nodes to partitions by blocks | 6.6 ns a node, against 7.1. |
| A faster digest | It would raise our ratio and help no user, so it is as in `0a047371`. |
| A byte of coarse time for each sealed entry | *Reasoned about.* It would halve the lines that a search by time reads, or 4% of a timed batch, for 6% more memory. |
| Storing rows packed | *Reasoned about.* It would save about 40 of the 490 ms of a batch like real ones. Frames would lose their fixed size. |

Under TLS, a timed batch spends 120 ms in the cipher, the kernel and the copies between them, and 50 in reading, placing and digesting its rows. Twice the old rate would leave about 70 ms for all the rest, which takes twice that. Only fewer bytes can close that gap.

## The result

**No gain in batches has been shown.** The [alternating runs](../benchmarks/one-machine#the-targets) of `451af3be` gave nearly the ratios that we had before these changes.

| over `0a047371` | before | one checked pair, with the first four commits alone | `451af3be`, medians of three |
| --- | --- | --- | --- |
| timed, TLS | 1.01 | 1.24 | 1.03 |
| timed, same host | 0.84 | 0.97 | 0.89 |
| like real ones | 1.07 | 1.21 | 1.08 |
| TLS | 1.09 | 1.49 | 1.09 |
| same host | 0.96 | 1.34 | 0.99 |

The pair's last two rows were mostly noise, since the unchanged digest ran 1.2 to 1.3 times as fast in the newer build's turn. In its first three rows the digest was no faster. We do not know why those gains went.
`451af3be` also has priorities, removals, weights and a new importer, and our own later changes, none of which was profiled on Zen 3. Its runs were shorter, and the host was short of CPU during the timed ones.
The next step is a profile of `4a63f226` and `451af3be` beside `77ff45b1`, on one such machine.

The page's roofline counts 90 ns for a row of 256 bytes, 330 for one of 1 KiB, and 15 for each other scattered line. We put those lines at 3.3 million for a timed batch and 1.5 million for a plain one, from the code.
The 1.1 ms for each MB is our own cost of the cipher, the kernel and the copies, and so no lower bound.
