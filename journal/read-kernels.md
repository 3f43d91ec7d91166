# The read kernels

**The problem.** Sampling neighbors and gathering rows took 44% of all CPU time, nearly all of it waiting for memory.

**The decision.** Prefetch in small groups, which lets cache misses overlap without overflowing the processor's queue.

**The result.** Sampling a node fell from 334 ns to 202, and reading a row from 130 ns to 84. That was still 1.6 and 2.5 times the time on plain arrays.

The kernels have since been [rewritten in stages](#stages-and-loops-that-do-nothing-but-miss).

## Background

Drawing and reading rows are the inner loop of the main job: in a profile of M they were 14% and
30% of all CPU. The floor is the same graph in plain arrays on huge pages, with the same draw and no epochs,
checksums or checks. `cargo bench -p shoal-graph --bench kernels` runs the two in turn.

Figures are medians of one thread's CPU time, after 40 s of M's writes and three epochs behind. The machine was a
crowded virtual one, so trust ratios more than times. The floor was 105 to 125 ns a node and 31 to 35 ns a row.

| version | ns a node, fanout 5 | ns a row of 256 bytes |
| --- | --- | --- |
| stages of 64 nodes, lines copied to be checked, a prefetch with each row (f989a0a) | 334 | 130 |
| lines checked in place, no branch between base and tail, rows copied once (9c9fc0b) | 246 | 122 |
| **prefetches in groups** (9db5941) | **202** | **84** |

That is 1.6 and 2.5 times the floor, which is a miss for rows. Of a row's 84 ns about 31 are the floor, 17 the
checksum, and 15 the look-up of its version with the scattering of rewritten rows. An epoch 20 s back costs about
twice as much as a recent one, and a pin at the import about a quarter more.

[read-path.md](read-path.md) has what came after: the row kernel is now two passes, and prefetches differently.

## How many prefetches at once

We first blamed the mapped files. A small C program said otherwise: they were as quick as anonymous memory, 23 ns for
a row's five lines. But over half of the row kernel's samples were on the prefetch instruction itself. Our reading,
without hardware counters to confirm it, is that a prefetch which misses the TLB cannot retire until the walk is done.
The floor's loop is so short that many rows fit in the processor's window, and ours was not.

So we sent them in bursts of 320, line by line, and it got three times *slower*. With the reads taken out, those bursts
cost 3 ns a line, less than memory can deliver: most were being dropped. The best lies between:

| rows prefetched together | 1 | 4 | **8** | 16 | 32 | 64 | 64, line by line | no prefetch |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ns a row, as imported | 112 | 71 | **66** | 89 | 118 | 97 | 231 | 378 |

Doing the same for the entries of a draw, 30 at a time, took it from 246 ns to 202.

## What did not help

Each was built behind a switch, run in turn with the kernel as it is, and not committed.

| tried | ns a row, as it is | with the change |
| --- | --- | --- |
| prefetching 40 rows ahead, not 16 | 91 | 93 |
| non-temporal prefetches | 91 | 89 |
| a kernel compiled for this one width | 90, 99 | 91, 104 |
| a request sorted by handle; by its upper bits; within each thousand | 97 | 112; 89; 98 |
| checking eight rows, then streaming the eight to a trainer's array | 128 | 134 |

Rows aligned to four lines, with the id and checksum elsewhere, were only estimated. Four lines took 19 ns against 23
for five in the C program, and the id would then be another random line, at 7 ns or more.

## Stages, and loops that do nothing but miss

**The problem.** The main job had become slower than the first version, though plain arrays made twice its batches on the same cores. So memory's bandwidth was
not the limit, as [we had thought](memory-bound.md). The draw and the look-up of rows were still waiting for misses, and prefetching further ahead gained nothing.

**The decision.** Every chain of misses is followed one link at a time for a block of nodes, and each link is fetched by a loop that does nothing else.
`git show f4dec0a:benchmarks/read-cpu/README.md` prints the results, and `git show f4dec0a:benchmarks/read-cpu/kernels.txt` has every figure below.

### What limits a miss

Our first staged draw was no faster than the old one. Three quarters of its samples were on prefetch instructions. A probe then showed why: a random line costs 6 ns in a loop
of five instructions, and 56 ns when 120 others lie between two prefetches. A prefetch that misses the TLB seems to hold its place in the processor's window, so the number of misses
in flight is the size of that window over the length of the loop. The distance at which one prefetches hardly matters.

So `prefetch_all` collects addresses from code of any length, and fetches them in a tight loop. With plain prefetches in that loop, rows became *slower*, 103 ns against 88,
because prefetches that hit the TLB come too fast and are dropped. The loop now also reads each line 32 places after its prefetch, which sets the pace.

### The draw

| design | ns a node |
| --- | --- |
| before | 138 |
| staged, with each pick's address computed in a pass of its own | 143 to 152 |
| staged, with addresses computed while drawing | 131 |
| the same, compiled for a fanout of 5 | 110 |
| **sixteen lists side by side, for any fanout up to 64** | **100** |

We had guessed that the draw was all misses. With its lines already in the cache the old one still took 121 ns, so instructions and mispredicted branches mattered as much.
Floyd's algorithm is one long chain for a single list. Across sixteen lists it runs in vector registers, and needs no code for each fanout. A sixth of the time also went to lists
that had grown since the reader's epoch, which under the write load are the popular ones. Those are now set aside and searched together.

A record that holds a node's id, its bounds and its tail in one line would save two of about eight misses. It would take 32 more bytes for each node, and was only reasoned about.

### Rows: the microbenchmark chose the wrong design

One fused loop that prefetches a head, follows an earlier head and copies a still earlier row won on four partitions, with 54 ns against 88. It is `2f6dd26`. In real servers it took 93 ns.
They hold six times as much, so we suppose that the page tables themselves miss the cache, and the long loop overlaps too few of those walks.

We then measured inside real servers. Each piece of a request took one of fourteen variants at random, and its CPU time was added up, so all variants met the same noise in one run of ten seconds.

| ns a row | same host | sockets | 256 floats |
| --- | --- | --- | --- |
| the fused loop | 88 | 99 | 258 |
| **groups of 16: the next heads, then these rows, then the copies** | **75** | **67** | **228** |
| groups of 32 | 92 | 80 | 266 |
| groups of 16, with all but a row's first line prefetched while copying | 78 | 74 | 223 |

`1423ffe` replaces the fused loop. Reads as of a time and reads from disk find all their rows first, and then use the same pipeline.

### The client

| tried | result |
| --- | --- |
| Labels for handles of over 32 bits in the same table, with their upper bits above the label | Kept. They had gone to a general hash map. |
| Choosing between a new label and the held one with `select_unpredictable` | Our mistake. The compiler made it a branch, and labelling took 7.2 ms a batch against 3.4 at `aad1a64`. We had not timed that change alone, and saw it only when the whole comparison missed its targets. |
| The same choice as a multiplication by a bit (`95193c9`) | Kept: 4.4 ms. We take the remaining millisecond to be the price of wide handles. |
| The cache's look-ups in blocks, sorted into hits and misses without a branch | 35 ns against 29. The extra passes cost more than the branches. |
| The cache counts hits and misses in only one request of four (`f706c43`, removed by `c6cc5a0`) | It saved about 7 ns a look-up, or 2 to 4% of a batch. But it followed a change in the popular rows too slowly, and failed two of the cache's tests. |
| No look-up for handles far beyond the cache's capacity | Not built. Popular written nodes have just such handles, and get in only by being missed. |

## A second search, which found a plateau

**The problem.** The main job still missed its targets on one machine, and whole runs differ too much to show a gain of a few percent.

**The method.** All variants were built into one program, and every process chose among them by the clock, for 1.5 s each. So they shared a cluster and met the same
noise. On Zen 5 that resolved about 1%. On the Zen 3 machine it resolved only 3%, and no variant stood out there. `git show f4dec0a:benchmarks/read-cpu/variants.txt` has every figure.

**The guess.** A probe showed that these virtual machines translate addresses in pages of 4 KiB even where the guest has huge pages: 16,384 lines took 7 ns each side by
side, 15 ns a page apart, and 45 ns sixteen pages apart. Over half of the time of finding rows is on the first prefetch of each row. So we expected that visiting fewer pages would pay.

| batches/s over the unchanged code, on Zen 5 | same host | sockets | why |
| --- | --- | --- | --- |
| Each partition is read from one replica, which leaves a third of the pages | 1.00 | 1.03 | It made 0.95 over sockets on Zen 3, since the load is less even. |
| The client sorts each request for rows | 0.97 | 0.96 | Finding rows fell from 16% of the CPU to 10%. But writing them to scattered places rose from 11% to 16%, and the sort took 2%. |
| The same, and the server prefetches the pages that it will write to | 0.94 | | |
| The client sorts each request for samples | 0.96 | | The answers must be put back in order. |
| A draw does not look up its node's id | 1.01 | | This gives wrong batches. It shows that keeping the id beside the list's bounds would gain under 1%. |
| 512 heads are found at once; rows go in groups of 8 | 1.02; 0.97 | | |
| Longer time slices; fewer and larger writes and reads; whole-line copies in the client | 0.99 to 1.00 | | |

None was kept. The page walks can be moved from the reads to the writes, but not avoided. A machine that really has huge pages would not pay for them, and we have not had one.

**The timed variant did gain.** A row as of a time needs a search among its node's versions, which took 18% of the CPU. Each step had been a pass of its own, with a branch that the compiler had put back.
The last three steps now share one pass and have no branch (`c16fd4e`). That made 1.10 times the batches. Leaving out the prefetch before the earlier steps lost nearly all of that.

## What is left

The profile of a same-host batch is now flat, apart from moving rows:

| finding and copying rows | sampling | the client's labelling and packing | the write load | the benchmark's digest | the kernel, for reads |
| --- | --- | --- | --- | --- | --- |
| 27% | 19% | 15% | 11% | 10% | 9% |

Over sockets the kernel takes 21% and the cache 10%. Three further changes were estimated from these profiles at 2 to 3% each, and not built: passing ids and places through shared memory, a filter
before the cache's look-ups, and keeping samples packed until they are labelled. The first would also bring 8-bit batches down to 27% of the bytes, but only by bytes that never cross a network.
