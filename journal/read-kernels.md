# The read kernels

**The problem.** Sampling neighbors and gathering rows took 44% of all CPU time, nearly all of it waiting for memory.

**The decision.** Prefetch in small groups, which lets cache misses overlap without overflowing the processor's queue.

**The result.** Sampling a node fell from 334 ns to 202, and reading a row from 130 ns to 84. That was still 1.6 and 2.5 times the time on plain arrays.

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
