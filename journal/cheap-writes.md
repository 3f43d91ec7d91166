# Cheaper writes, epochs and upkeep

**The problem.** With the full stream, writes and upkeep took 3 to 4 of a timed M's 16 cores, and [no function had 4%](flat-picks.md#what-stands-in-the-way). A scorer's write and its sample took [102 to 337 ms](scoring-costs.md) at p99.

**The decision.** Keep a stream's writes in order, so that they are no longer late. Scan tails a block at a time, and prefetch all that is touched. Let scorers' stores share a beat of 3 ms.

**The result.** A timed M makes 1.17 times the batches, and a fiftieth as many records are late. Scorers' writes take a tenth less CPU, and are no quicker. [The benchmarks](../benchmarks/writes#with-times) have the runs.

## The limit

Each second, 24 replicas apply 1.2 million entries and 60,000 rows. These are estimates, with a miss at 15 ns, a copy at 0.1 ns a byte, a socket at 0.44 and a wake-up at 25 µs.

| work | count | cores |
| --- | --- | --- |
| appending: a link, a record and a block for each entry, and 30 ns to check and write it | 1.2 million | 0.09 |
| rows: five misses and two copies | 60,000 | 0.01 |
| parts: a socket, a file and a checksum | 55 MB | 0.06 |
| looking up ids, at two misses each | 440,000 | 0.02 |
| 15 rounds and epochs, each with 13 syncs and about 200 wake-ups | 3,000 | 0.08 |
| checkpoints, merges and sealing: each entry read from its tail twice, and about 100 bytes written | 1.2 million | 0.15 |
| the scrub of memory, at six lines a row | 1.5 million rows | 0.15 |
| **all** | | **0.6** |

## How we measured

A profile by function was flat, so we built with frame pointers and added up the samples by stage. Two models fitted on four crowded cores of Zen 5, both with `--timed --phases writes`:

- **One partition of M,** at its true size and rate: `--servers 3 --partitions 1 --nodes 625000 --edges 12500000 --edges-per-second 25000`, for 35 s.
- **Eight servers** with the full stream and 300,000 nodes, for 10 s. A small graph exaggerates upkeep, so only the runtime's threads count there.

Each figure below is from one profile before and one after, in ms of CPU. The changes were in two builds, and each one's gain is that of its own stage.

## The servers made the stream late

The benchmark sends its writes in order of time, 10 ms apart. Yet 4.2 of 6.8 million records were late, because one write overtook another and moved the clock past it.
A late entry has its own time in a second array, which costs a miss in every append, check, merge and draw. A late row gets a bar in a persistent tree, at 2.3 µs. And its write waits for a count of superseded rows from every partition.
We had known of the overtaking, and had taken it for the benchmark's nature. It had four causes, all ours.

| cause | change | what it gave |
| --- | --- | --- |
| The leader took an entry's commits as they came. | It sorts them by their earliest times. | With the next change, 1,385 late records of 1.2 million in one partition, whose bars then took under 50 ms and not 590. |
| A store of over 64 KiB waited for no round, and these have about 70. So each write raced alone, with its own syncs. A round's callers were also answered last first. | Stores of up to 256 KiB share a round, and are answered in order. | With eight servers, syncs took 520 ms and not 870. Still 1.56 of 4.4 million records were late. |
| By the estimate of a write's cost, this stream needed 1.01 gateways, so it got two. That estimate was from before larger writes were prepared on other threads. | Such a write counts 15 ns a byte, and not 50. | With the next change, 0.16 million were late, and the runtime's threads took 15,700 ms and not 20,200. |
| A write that just missed a round of stores was overtaken by the rest. | A write waits up to 60 ms for the one before it (`gateway/procession.rs`). | Not measured alone. |

**A wrong guess:** [sharing those stores](fixed-costs.md#left-out) had been left out for fear of 30 ms more for each write. Acknowledgements got quicker, since few now wait for a count.

| not built | why |
| --- | --- |
| A write waits for all earlier times at its gateway. | Among writers whose times are unrelated, each would wait its full patience, and every commit would wake all the others. One link to the last arrival costs nothing. |
| The leader holds commits back for a while, to sort those of several gateways. | It cannot know that an earlier one is coming, so every write would pay. A stream that needs two gateways is still made late. Feeds are the cure for that. |

## Tails

These are for the three replicas of one partition. They include the gain from having few late entries.

| stage | before | after | what was wrong |
| --- | --- | --- | --- |
| appending | 1,484 | 900 | It prefetched the last entry and not the next, and neither the ranks, the delays nor a new block. Its stores then filled the processor's queue. Attributes were put together byte by byte. |
| checking tails | 1,224 | 577 | Each word was looked up by itself, and an entry took ten multiplications. It now takes five. |
| merging, without its checks | 1,038 | 518 | Entries went through a buffer of columns, and each number was a call to the file's writer. |
| planning and writing a sealing | 991 | 676 | The same buffer, a division for each entry, and two walks to count. |
| all of applying | 3,416 | 2,155 | |
| all of upkeep | 6,374 | 4,931 | |

With late writes, on eight servers, appending alone fell from 2,893 to 1,981. Looking a bar up once and not three times took the bars from 1,150 to 690.
No file has changed: the checksums of tails are only in memory.

`Expiry::advance` was a suspect, and takes nothing here, since a timed M has no window. Decoding a part, which all three replicas do, is 3% of applying.

## Scorers' writes

On 16 quiet cores, S with types and times, and 1,000 payments a second through gRPC, the old code's p99 was 22 to 41 ms. So most of M's 102 probably comes from its five times larger stream on the same cores and disk.
The servers took 7.4 cores, in 60,000 to 73,000 wake-ups a second. **A thread waited about 50 µs for its core after each, with half of the cores idle.**

| beat of stores, and least time between epochs | servers' cores | a write, p50/p99 in ms | with its sample |
| --- | --- | --- | --- |
| the old code: one store at a time for each server, and 3 ms | 7.3, 7.4, 7.5 | 7.2/11.5, 11.3/22.2, 8.1/16.0 | 15/22, 23/41, 17/29 |
| none, with up to eight stores at a time; 3 ms | 7.2 | 13.0/22.4 | 26/41 |
| **3 ms; 3 ms** | 6.6, 6.7, 6.8 | 17.2/42.9, 8.7/13.1, 9.9/18.3 | 33/76, 17/24, 19/35 |
| 3 ms; 5 ms | 5.8 | 10.4/14.8 | 19/27 |
| 5 ms; 5 ms | 5.7 | 12.3/21.0 | 22/39 |

The second row and the first run of the third met a busy host. The times follow the disk's fsync, whose median was 1.1 to 2.5 ms, more than they follow the settings.
The beat saves about half a core, for about 1.5 ms. We took it since the cores are short on M and beside trainers. Epochs 5 ms apart would save one more core for 2 ms more, which the target of 20 ms cannot spare.
A store no longer waits for the last one's sync, so a replica with a slow disk gets its parts in time to apply them. That was reasoned, and not measured.

| also changed | what it gave |
| --- | --- |
| Each append added up the whole Raft log. Once that had 2 MiB, it also read the system's files of memory. | The first was 1% of the CPU after eight seconds, and grows with the log. This came after the runs above. |
| The log's `end` is written in the job that syncs the log. | Two wake-ups fewer for each member and epoch, by count. |
| A member's own mirror is fed without the network. | Five messages fewer for each epoch, by count. With the last, and no beat, 0.2 cores at most. |

**A feed that has stopped** did not make them fall behind. With the clock standing still for 10 s, 600 writes a second on four cores took 21/48 ms, against 34/63 just before without feeds, on a crowded machine.
What waits for the clock took under 3% of the CPU. Nor did a feed that lagged by 4 s, beside S's stream: at 200 payments a second on four overloaded cores, writes took 136/378 and 103/257 ms, against 56/648 and 109/575 without feeds. None failed, and no answer was wrong. That was not run on quiet cores, or on M.

## What stands in the way

- **Writes and upkeep still take about 2.6 cores** of a timed M, if the models are scaled up, against a limit of 0.6. That is 0.5 for applying, 0.7 for compaction, 0.3 for the scrubs and about 1 for carrying parts and epochs.
  Even at the limit, reads would get only 15% more cores.
- **An epoch wakes each replica's follower, a thread to apply it, and the follower again.** By our count that is a quarter of the wake-ups under scorers. Applying on the runtime's thread is not safe: an epoch without parts may release millions of
  waiting entries, and applying takes locks that compaction holds. One thread for all of a server's replicas would save under half of those, and let one replica hold up the others.
- **A write needs two syncs in a row,** and its sample a further round of Raft to learn of the commit. A commit that carried its small parts would need one sync and no store. The catalog's log would then hold rows, which erasing, backups and restores would all have to know.
