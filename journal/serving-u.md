# The servers' side of a typed and timed batch

**The problem.** U8 made 18 batches a second on 16 cores, at 850 ms of CPU each. The servers took three fifths of that, and most of it for each node and not for its bytes.

**The decision.** Keep the structures, and do less for each node: one step for most searches by time, a direct index into spans of rows, no id or tail that a draw does not need, and every prefetch in a loop that does nothing else.

**The result.** With feeds, the graph's part of a batch takes about 0.6 of what it did. Without, all of the servers' reading takes 0.75 to 0.9, by whether one corrects for the machine's drift. [The runs](../benchmarks/one-machine#the-targets) have the whole batch, with the trainer's changes. **The target of 1.5 times the batches is missed.**

## Where the time goes

These are CPU ms for a batch of a million nodes, by `perf` on the servers' threads. The first two columns are one profile each of U8 at three fifths of its size, on six crowded cores of Zen 5.
The benchmark's digest, which did not change, took 19 ms in the first and 22 in the second, so the second met a machine that was about a sixth slower.
The third is U8 itself on 16 quiet cores of Zen 3, where everything is slower again but for the contention. No column is the full size, which we did not have.

| | before, Zen 5 | after, Zen 5 | after, Zen 3 | the limit |
| --- | --- | --- | --- | --- |
| finding rows, without the wait for memory | 90 | 44 | 41 | |
| searching lists by time, without that wait | 46 | 24 | 30 | |
| prefetch loops, which hold most of that wait | 26 | 45 | 57 | 60: two lines a row and four a list, at 15 ns |
| drawing, and reading the picks | 27 | 24 | 29 | 19: a line for each edge |
| loops that the compiler left as `fold`, of all those stages | 30 | 25 | 29 | |
| copying rows, with their prefetches | 36 | 36 | 49 | 50: 60 ns for 256 bytes |
| the cipher | 19 | 16 | 33 | the same |
| copies in rustls | 12 | 12 | 21 | 0 |
| other work of the read threads | 51 | 65 | 43 | |
| their kernel time | 78 | 82 | 89 | 50: bare TCP at 0.22 ns a byte |
| **all reading** | **415** | **373** | **421** | **210** |
| writes, in cores | 1.1 | 1.2 | 0.9 | |
| upkeep, in cores | 0.2 | 0.1 | 0.1 to 0.3 | |

So the servers are at twice their limit. In the Zen 3 runs the cores were idle for under 1% of the time, so nobody waits for coordination or the disk, and only less work can help.
The typical batch takes as long as its 16 fellows need to share the cores, and the slowest 1% took 0.96 to 1.19 s.

## What each change gained

`cargo bench -p shoal-graph --bench replay` replays the graph's part of such batches on one thread, from copies of the replicas of a run with feeds. Its digest of the answers was the same for every build.
A batch there has 427,000 lists and 1.06 million rows. The machine's speed drifted by a third, so from the second row on two builds shared one core, and only the pairs compare.

| change | ns a list | ns a row |
| --- | --- | --- |
| [No look-up in the waitlists](feeds-together.md) unless a time or a node needs it, rows found in short loops without branches, and prefetches 12 or 32 places ahead within each loop. These ran one after the other. | 301, 243 | 145, 85 |
| Every prefetch back in a loop of its own, and ids only for the lists that are longer than the fanout | 219, **234** | 75, 75 |
| With that, a *glance* as the first step of a search, no tail for a read that ends before it, and shortcuts into spans of rows | 232, 233 | 78, 68 |
| A glance without `min`, and one for both ends of a short list | 240, 218 | |

**Spans.** A table whose steps are small seals them as spans, and so does every graph with a short `--row-step`. Finding a node's versions there took a `rank` and a `select` in two bitmaps, which cost 36 ms of a batch.
Two small arrays now replace both, for half a bit a slot and 1.3 bytes a node in each span.

**Our wrong guess** was that searches waited for memory, since 40% of their samples were on one load. Once they no longer waited they took just as long. The compiler had made branches of the `min`s in code that was meant to have none.
Turning that pass of LLVM off for the whole crate (`-x86-cmov-converter=false`) gained 5% on lists, and rewriting the one loop 9%. The flag was not kept.

**Prefetching rows.** A probe that copies scattered rows of 256 bytes took 126 ns with a prefetch 16 rows ahead, and 46 with all lines of 64 rows prefetched first. [An earlier microbenchmark had misled us](read-kernels.md#rows-the-microbenchmark-chose-the-wrong-design), so we measured
inside the servers on M, with a random variant for each stretch of rows. The gain was 13% and 3%, not 60%.

| ns a row, found and copied, on crowded cores | sockets | same host |
| --- | --- | --- |
| 16 rows ahead, into the second cache, as before | 83 | 171 |
| the same, into the first cache | 78 | 190 |
| bursts of 8; 16; 32 rows | 77; 72; 72 | 176; 169; 154 |
| **bursts of 64** | **72** | **165** |
| the same, reading each line to set the pace | 78 | 200 |
| only the first line of 64 rows; of 128 | 82; 78 | 178; 185 |

## Not built

| option | why not |
| --- | --- |
| One line for a node's id and its rows by day | It would save two lines of three, or about 25 ms. But it takes 64 bytes a node, 9 GB on a server of the full graph, and must be rebuilt or bypassed whenever sealed rows are evicted, which at that size is always. |
| One record for a node's short lists in all relations | The three short relations take 125 to 150 ns a list and 38 ms together, of which their links are about a fifth. It changes the files. |
| A coarse time for each entry, searched in vector registers | At most the 25 ms of the searches, for an eighth more memory of lists. |
| Rustls 0.24, which copies nothing | It is still a preview (0.24.0-dev.4). It would save about 45 ms at both ends together. |

## M over sockets

It had fallen to 0.79 of `aad1a64`. Profiles of both on Zen 3, in turn, show where. These are ms a batch, from one profile of ours and three of the first version.

| | `aad1a64` | `787763bb` |
| --- | --- | --- |
| the servers' own code | 59 to 68 | 61 to 66 |
| the kernel's copy as a server sends | 5.1 to 7.2 | **11.2** |
| its copy as a trainer receives | 4.6 to 5.4 | **7.8** |
| the trainers' own code | 42 to 48 | 46 to 51 |
| writes | 14 to 18 | 12 to 14 |

The same bytes are copied, so they must be colder. The first version gave each connection a send buffer of 256 KiB. Now a call's [share of the link](slowest-trainer.md) sets it, up to 1 MiB, and the bytes in flight no longer fit in the processor's cache.
Over the loopback there is no link to share, so the buffer is now at most 256 KiB there. This changes nothing between machines, and **its gain has not been measured.**
The niceness of read threads, below, may be a second cause: the first version's readers gave way to the trainers that emptied their sockets.

## What stands in the way

- **The profile is flat.** No function has a seventh of the servers' time. The kernel, the cipher and rustls take a third of it, and only fewer bytes lessen that.
- **A miss costs 15 ns only in a loop that does nothing else,** and 50 to 110 in any other, because these virtual machines miss the TLB. So waiting for memory and computing take turns, and cannot overlap.
- **Timed writes** have been slower since `77ff45b1`. We did not find the cause by measuring. The likeliest change is `d823c179`, since which read threads run at the niceness of other programs, and not five steps below.
