# Where a batch's CPU goes

**The problem.** The inner loops had been tuned one by one, but nobody had profiled a whole batch.

**The decision.** Gather rows in two short passes, number nodes with a hash table that does not branch, and send chunks that stay in the CPU cache.

**The result.** One batch alone fell from about 42 ms to 31 ms. A second round of tuning gained about a tenth over sockets, and nothing measurable on the same host.

## Background

With same-host reads M made about 100 batches/s on 16 cores, and one batch alone took 41 ms. The
kernels had been timed one by one, but nobody had profiled the whole path.

## The profile

Shares of 16 busy cores (AMD Zen 3, virtual), with the write load on: `perf record -C 0-15` during `shoal bench --size M`.
Before is `1e053ce`, and after has `3160370` and `9d5ed44`. The machine has no hardware counters.

| | same host, before | after | sockets, before | after |
| --- | --- | --- | --- | --- |
| **batches/s**, three alternating runs of 7 s | 100, 112, 93 | 112, 120, 124 | 80, 74, 65 | 84, 81, 73 |
| server: finding, copying and checking rows | 42% | 38% | 26% | 23% |
| server: drawing | 16% | 21% | 12% | 14% |
| client: labelling, dealing, edges, placing what comes | 14% | 12% | 14% | 11% |
| client: the cache | | | 7% | 8% |
| the kernel's copies to and from sockets | 2% | 2% | 10% | 11% |
| the trainer's digest | 6% | 8% | 5% | 5% |
| the write path | 10% | 9% | 10% | 11% |

One batch alone went from 41, 42 and 47 ms to 31, 30 and 31. We had expected the sockets to be the largest cost. On
loopback they are a tenth, so zero-copy sends and other buffer sizes were not tried. Most of the time is spent waiting for memory.

## Rows: two short loops

One loop used to look up each row's version, prefetch eight rows, and copy and check eight others. Now a first pass finds
where every row of a chunk lies, and a second only prefetches and copies. Variants were drawn at random in one
process, on 16 threads, behind switches that were not committed. In ns a row:

| | Zen 5 | Zen 3 |
| --- | --- | --- |
| finding the rows, by each one's version word | 26 | |
| the same, with a bit for "ever written" in front | **17** | **19 to 22** |
| all of it, prefetching one row at a time | 104 | 114 to 122 |
| eight rows at a time, as before | 83 | 137 to 146 |
| **one line of each of 16 rows, then the rest two rows at a time** | **81** | **103 to 109** |
| the same, into L2 only; non-temporal | | 101 to 108; 102 to 108 |
| the same, compiled for this one width | | 102 to 109 |
| no prefetch beyond the first line | | 231 to 248 |

So the bursts of eight that [read-kernels.md](read-kernels.md) found best suit one processor and not another. Asking for one
line of many rows suits both. Our reading is that it lets their page walks run side by side.

Our first version prefetched a row at a time, because a small C program said that was best. In the server it was twice as
slow as what it replaced, with 81% of its samples on the prefetch. That entry had warned of exactly this.

The C program also says how little is left. With no versions and no checksums, moving a row into an array took 55 to 85 ns on
16 threads of Zen 5. Sorting the rows by handle helped one thread (49 to 34 ns to gather) and did nothing for sixteen.

## The client

**Plain loops were slow.** Reading an array from front to back cost 50 ns a line, as if nothing were prefetching it. A batch's
rows push every other array out of the caches. `fetch_ahead` now runs in each long loop.

**Labels.** Whether a neighbor is new is a coin toss, which a branch mispredicts. For 600,000 neighbors, on one idle core:

| table | ms |
| --- | --- |
| linear probing, as before | 6.0 |
| **buckets of one line, eight keys compared at once, no branch** | **4.6** |
| the same, looking up 8 to 64 nodes before storing any | 6.2 to 7.2 |

The table is also on huge pages now, and starts at the last batch's size instead of being rebuilt at the last hop. Draws are
merged and labelled 256 nodes at a time, and an edge no longer records who drew it.

## What failed

**Keeping to one replica.** Servers on one host share its caches, so reading each partition from its first replica should
leave a third as many hot lines, and give each server one piece. It made 150 batches/s against 153, and one batch took 36 and
39 ms against 39 and 34 (single runs on a busy machine, and not the only difference between the two builds). A fault test also
failed with it, in reads that waited for a paused server. It is commit `8beb4a3`, and `7e61427` removes it.

**Drawing.** No size of burst or distance of prefetch, of twenty tried, moved it by more than the noise.

## A second round

Three versions took turns on a quiet machine, each on a fresh cluster, in windows of 7 s: `eda819c`, then the same with the changes
to kernels and chunks below, then with the choice of replica put right too.

| | before | kernels and chunks | and the choice of replica |
| --- | --- | --- | --- |
| same host, batches/s | 139, 145, 156 | 158, 145, 123 | 152, 141, 138 |
| sockets, batches/s | 96, 101, 84 | 108, 94, 100 | **110, 98, 108** |
| one batch alone, ms | 26.8, 26.3, 26.3 | 25.7, 26.5, 27.4 | **24.2, 27.0, 23.9** |

So sockets gained about a tenth and a lone batch about as much, each in two rounds of three. **With same-host reads no gain shows.** The
profiles had promised a tenth there too, which is less than these runs differ by.

In runs of a minute beside the peers (`git show f4dec0a:benchmarks/one-machine/README.md`), on another machine than before, only the lone batch's gain could be seen.

**Kernels.** These are from two clusters run at once on the same 16 cores of Zen 5, in ms of CPU a batch. They are hints.

| | |
| --- | --- |
| **compiling for AVX2** | 123 to 115 |
| **prefetching the label table 64 nodes ahead, not 32** | labelling 10 to 7.5 |
| finding 8,192 rows at a time, through a cursor | nothing: a wrong guess |
| **the same, prefetching the bit for "ever written"** | finding 14 to 10 |
| **chunks of about 60 KiB, not 256,** which are still in the cache when the kernel copies them | sockets 211 to 198 |
| chunks of 120 KiB and a send buffer of 1 MiB | 4% better than 256 |
| chunks of 30 KiB; a send buffer of 96 KiB | 12% and 6% worse than 60 |

The C program again says what is left, in ns a row on 16 threads: as now 85; sorted 91; non-temporal stores 84; checking the row where it lies
72 to 82; no checksum 66 to 74; cells of exactly four lines 61. We keep copying before checking, since a row that is checked first could
still be damaged before it is copied. Cells of four lines would put the id and the checksum behind a second miss.

**The choice of replica.** A timeline of one batch, in ms: locating and two hops 5, the last hop's round 6, labelling it 5, dealing and sending
3.5, waiting for rows 11.5, edges 1. One partition's rows take under 5, so we listed the calls, and found two things.

- *Two of the eight servers were never asked.* A client learns from a reply that a server is on its host, and prefers those ten to one. Once it
  knew enough to cover the graph, it never heard from the rest, nor from one that had restarted. In a request's first round, an untried replica now
  counts as local when it competes with one that is. Doing so in every round sent rows over TCP, which a test caught.
- *Greedy choice gave some server two pieces* while another had none. Large pieces now move along to make room, among replicas that are about equally
  good. We built this first and it gained nothing, which is how the first fault was found. Draws also count for their work and not their bytes.

Calls still end between 5 and 12 ms on a busy machine, in steps of one call's time. We take that for the kernel waking two servers on one core.

## Not tried

Several cores for labelling one batch, or labelling while draws still arrive. Either would take 2 to 4 ms off a lone batch. Neither adds to the
batches/s of busy cores, and the second would fetch the table into the cache several times.
