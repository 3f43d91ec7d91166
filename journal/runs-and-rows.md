# One way to search the past, and rows that are fetched as they are copied

**The problem.** The graph took 28% of U8's CPU, about 220 ms a batch, which was three times its roofline. We aimed to halve it.

**The decision.** A read of the past treats a stripe as one more segment. It knows nothing of epochs, tails or what waits, and one routine trims all its runs.
A short run is fetched whole and bisected for both its ends at once. A stripe's attributes lie beside its entries. Rows are prefetched only by the loop that copies them, and that loop is short.

**The result.** A list costs 0.78 of what it did, and a row 0.79. That is 57 ms of 266 in a replay of U8, and about 41 ms in real servers. On M a row costs 0.77, and a list the same. **The aim of a half is missed.** No batch, file or message changes.

## Method

One program linked the graph as it was at `b692cd44` and as it is now, opened the same replicas twice, and gave each call of `benches/replay.rs` to one and then the other. Variants took turns by the call.
It compared their answers, which never differed. With the same code on both sides the ratios were 0.99 to 1.01. The machine was a crowded virtual Zen 4, so only the ratios mean much.
U8 had its 2 million nodes as they were imported. M had 2 million, copied from a run with writes.

| | a batch has | ns before | ns now | ratio |
| --- | --- | --- | --- | --- |
| U8, a merchant's payers, in several segments | 30,000 | 717 | 612 | 0.85 |
| an account's merchants, in a segment or a stripe | 99,000 | 439 | 322 | 0.73 |
| its three short relations, in stripes | 297,000 | 173 | 139 | 0.80 |
| **all lists** | 434,000 | 278 | 218 | **0.78** |
| an account's row | 675,000 | 148 | 118 | 0.79 |
| a merchant's, in spans | 291,000 | 132 | 102 | 0.78 |
| **all rows** | 1,112,000 | 131 | 103 | **0.79** |
| the same while reads are counted, as they are when memory is short | | 153 | 116 | 0.76 |
| M, lists | 100,000 | 208 | 205 | 0.99 |
| M, rows | 275,000 | 90 | 69 | 0.77 |

Other reads, to which nothing was tuned:

| lists of U8's graph | ratio |
| --- | --- |
| with a window of 7 days | 0.80 |
| as of the clock, as a scorer reads them | 0.92 |
| without a time | 0.91 |
| in calls of four nodes: of the past; as of the clock | 0.99; 1.07, which is 0.2 µs a call |

In real servers the gain is a little smaller. These are the samples of the graph and of the loops that copy rows, over those of the benchmark's unchanged digest, with writes on six crowded cores.
Each is from one profile, and the newer build also had that time's changes to the trainer and the wire.

| | before | now | ratio | about, a batch |
| --- | --- | --- | --- | --- |
| U8 with 800,000 nodes | 14.2, and 14.6 in an earlier run | 11.8 | 0.83 | 41 ms of 783 |
| M with 2 million | 10.2 | 8.4 | 0.82 | 8 ms of 105 |

## Each change by itself

Each line has the ratio to the old code before and after that change. Lines are from different runs, which agree within 0.02.

| lists | |
| --- | --- |
| Runs in stripes and segments alike, short runs bisected in pairs, and picks read straight into the answer. Attributes were not yet prefetched. | 1.00, **1.06**. Sealed relations 0.86 to 0.94, and short ones 1.25. |
| Attributes beside the entries, and one pass to classify runs. These were not measured apart. | 1.06, 0.88 |
| `prefetch_all` waits for its last 32 lines too | 0.88, 0.83 |
| Smaller arrays on the stack, and no table for a relation of one stripe | 0.81, 0.79 |
| Picks prefetched by the loop that reads their neighbors, as they were at first | 0.795, 0.78. On M 1.03, 0.99. |

| rows | |
| --- | --- |
| One pass makes every row's address, sealed or not | 1.00, 0.98 |
| No bursts of prefetches | 0.98, 0.86 |
| `prefetch_all` waits for its last lines | 0.89, 0.87 |
| 32 rows ahead, and not 8 | 0.87, 0.85 |
| The planes' words fetched in a loop of their own, and no large arrays returned by value | 0.85, 0.82 |
| A copying loop with fewer instructions | 0.875, 0.77 in one run. The first figure includes a mistake, below. |
| In the server, functions of their own for the loops that copy stored rows | Not measured well. On M that loop took 3.4 digests and then 2.8, but the first run was starved of cores. |
| Spans bisected in as few steps as their block needs | 0.79, 0.77 for merchants, which is within the noise |

## What we had wrong

- **Prefetches are dropped, and nothing noticed.** `prefetch_all` read each line 32 places after its prefetch, but never the last 32. Whatever was dropped among those was then missed in a long loop, one at a time.
  The bursts of rows had no pace at all, and three quarters of the copy's samples were on its first load. [Bursts had won](serving-u.md#what-each-change-gained) on Zen 5 by 13% and 3%, against a longer loop than today's. We had no Zen 5 to try again.
- **A short loop is not enough, if something in it depends on the miss.** Reading a plane's word and using it in one loop of 15 instructions took 18 ns, where a bare load took 8.5.
- **One more prefetch for each row,** of its last byte, cost about 0.04 of the ratio. It is now made only for widths that are not whole lines.
- **We expected far more from fewer instructions.** What is left are a dozen passes of 3 to 20 ns, most of them chains of three or four dependent loads. They run at about 1.4 instructions a cycle.

## What gained nothing

The variants in the first two lines are in `92b114a5`.

| tried | result |
| --- | --- |
| Short runs of up to 16 or 64 entries in place of 32, and tiny ones of 4 or 16 in place of 8 | 0.79 to 0.805, against 0.79 |
| Prefetching a later run in the loop that bisects | 0.78 against 0.79 |
| Prefetching each address as it is worked out, before the loop that fetches | 0.81 against 0.83 for lists, and 0.79 against 0.82 for rows. Left out, since [such loops have lost](read-kernels.md#rows-the-microbenchmark-chose-the-wrong-design) in servers with more memory. |
| Bursts of rows with a pace; of their first lines only; of 4 to 32 rows | 0.83 to 1.02, against 0.77 |
| Copying loops compiled for 32, 128 and 256 bytes | 0.78 against 0.80 on U8, and nothing on M |

## Which memory is on huge pages

A third of a small server's memory is not: the first 2 MiB of each growing table, and every mapping under 1 MiB. That includes the planes, half the heads, and all the tables of sealed frames.
A random line costs 12 ns in 512 MB of huge pages and 25 in small ones, and in 2 GB 17 against 65. As a bound, we rounded every mapping over 30 KB up to a huge page. Rows went from 0.855 to 0.81, and lists from 0.815 to 0.81.

That is 7 ms a batch, and was not built. At the user's size those tables are on huge pages already, and a small server would have to pay for each partly filled one.

## Not built

All of these were only reasoned about.

| option | why not |
| --- | --- |
| A table for each day that is being read, from a slot straight to its frame | It would leave two lines of three and little arithmetic, perhaps 40 ms. But every eviction must find and clear its entries, and it takes 560 MB a day on a full server. It is the best that is left. |
| A sealed row's id in its frame | It saves the head, but a row of 256 bytes then takes five lines. That is about even here, and might save 20 ns a sealed row where every table misses the TLB. |
| A plane's word in the head's line | 180 days have three or four planes, and quiet nodes have no head. |
| Searching a hub once for all its subgraphs | They have different times, and at full size 1% of a batch's rows repeat. |
| Gathers in AVX-512 | The passes are mostly loads, and as far as we know AMD's gathers take several operations for each. |

## At full size

Nothing here takes more memory or depends on repeats. Attributes beside the entries take the same bytes, and loading a stripe has the same peak unless they are over 12 bytes, where it has up to 4 more an entry.
Nearly all lists are then sealed, and spread over several segments, which is the case that gained least. Runs on disk are searched as before. None of that was run.

## What stands in the way

- **Misses.** An account's row waits for the plane, the head and the table of frames for 40% of its time, and for the row itself for 35%. A list waits for 35% of its time. Those loops do nothing else, and a random line costs 11 to 33 ns in them.
- **The rest is flat.** No line of a draw has over 6%.
