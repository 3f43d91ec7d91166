# Why the soak slowed down

**The problem.** A soak of M on eight machines lost a third of its batches a second in eleven turnovers, and then stayed level.

**How it was found.** A small copy had 4 servers, 200,000 nodes, 4 million edges, 100,000 new ones a second, a turnover of 40 s, one pin and paced reads. The machine was busy, so CPU time was counted and not speed.

| CPU seconds of all servers in a turnover | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `84c61b27` | 75 | 84 | 83 | 101 | 98 | 92 | 95 | 100 | 101 |
| `1d4f86bc` | 85 | 82 | 91 | 86 | 90 | 88 | 83 | 82 | 71 |

The first guess was that reads of an aged graph cost more. They hardly did: the threads that read went from 3.2 s to 3.6, and the trainers stayed level.
Profiles of an aged and a young cluster, side by side, had 17,078 and 14,907 samples. All the difference was in `Expiry::advance`, with 4,920 and 2,626.

**The cause.** Expiry searched each list twice from its beginning, one list at a time. A pin keeps old entries at the start of each list. The gap in time between those and the window grows with each turnover, so a search that guesses by time began further from its answer.

**The fix.** The search begins where the window last began, and many lists are fetched ahead together. The second row has that. It also seals lists and spans, which costs CPU of its own, so the gain of the fix alone is not known.

**What it does not explain.** In the first soak the trainers' CPU for a batch rose by 28% too. They shared their machines with the servers, and the hosts with others. That soak has not been repeated.

## On H

*[compaction-share.md](compaction-share.md) has the later runs.*

`make soak SOAK=--history` has been tried only in two scaled forms, and **both failed**. No batch of the first was wrong, and the second was stopped unchecked.

| | memory of a server | what happened |
| --- | --- | --- |
| a twentieth, turning over in 40 s | 480 MiB | Writes fell 80 s behind their 130,000 edges a second. |
| a tenth, in 240 s | 560 MiB | Memory was full within 7 minutes, and writes were refused. |

The memory that writes need follows their rate and not the graph's size: the second graph had grown from 10,000 nodes to 75,000. So a short turnover needs more than `--divisor` gives.
Slow reads also held compaction up 31 times. Each disk held 4 GB for a graph of 0.6, of which the pin kept 0.6 and the stored parts 0.9.

### Four more runs

None passed, and none reached its verdict, so their batches were not checked. All had a release build, turnovers of 600 s, and a disk that other work shared.

| run | code | cores | memory of a server | what happened |
| --- | --- | --- | --- | --- |
| unchanged | `28813b8f` | 5, shared with a compiler | 2,000 MiB | It was stopped after two minutes, at 28.7 GB of the 30 that we had. No sample was healthy. |
| a quarter | `28813b8f` | 2 | 800 MiB | Writes were refused for memory, and the leader stepped down 13 times in eight minutes. It was stopped after twelve. |
| a quarter | with [the](bugs/read_threads_come_to_outrank_writes.md) [two](bugs/writes_wait_for_a_compaction_that_gives_way.md) fixes of priorities | 3, shared with a compiler at first | 800 MiB | It was unhealthy from the first minute. Other work then filled the disk for minutes. Writes were refused for memory when it was stopped, after 16. |
| a twelfth | the same | 2, shared with a compiler at times | 533 MiB | It was healthy for the whole first turnover. Then memory was full, and it was stopped after 13 minutes. |

**What it needs.** It probably takes 70 to 95 GB of disk, since a quarter took 17.5 and a twelfth 7.8. Shrinking the graph does not shrink the trainers, who take all the CPU that they can get, so a few cores cannot stand in for 32.

**What is left.** In the last run the nodes grew from 8,333 to 64,188, since the writes create one for every 200 edges. The replicas then counted 220 MiB, and the reserve was 150. What they owed took most of the rest.
Part of that is every replica's whole log, which a start reads at once. Replaying it file by file would free that room, and was not built. Whether 2,000 MiB hold the full size is not known.
Reads without a `time_window`, which [missed their deadline](../benchmarks/history), were not tried again.


### What fills the memory

The twelfth was run again with a development build that logged every term of its budget. Its servers had 533 MiB, its trainers were paced at five batches a second, and it had no faults. No batch was checked. These are one server's means over a minute, in MiB.

| minute | cores | lists, nodes and indexes | owed | not counted | free | reserve |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 4 | 35 | 57 | 44 | 394 | 53 |
| 10 | 4 | 60 | 71 | 75 | 323 | 69 |
| 15 | 4, shared with a compiler | 75 | 61 | 81 | 313 | 78 |
| 21 | 3, shared with tests | 78 | 69 | 85 | 298 | 81 |
| 25 | 2, shared with a compiler | 138 | 159 | 102 | 131 | 118 |

**We found no leak.** The run was healthy for 22 minutes, which is over two turnovers, while its nodes grew from 8,333 to over 80,000. Free memory was level from the twelfth minute on. Within two minutes of losing its cores, it refused writes.

**It is the backlog of compaction.** A replica's tails grew from about 4 MiB to 25, and its unsealed lists from 5 to 15. Each byte of a tail counts several times: for itself, for its copy in a merge, for its part of the log, and in the reserve.
So the guess above, that the new nodes fill the memory, was wrong. A young graph on one core reached the same state in two minutes. A release build on a machine with a load of 200 to 600 did so in under four, and still took about 88% of its writes over twelve minutes.
Writes are thus slowed to the pace of compaction. We did not run a starved cluster until it had its cores back.

**What failed.** Compaction gets an ordinary priority only once a write has waited for it. We tried giving it that as soon as the replicas owe more than is left for writes. Each row is one run of each build.

| load | before | with the change |
| --- | --- | --- |
| paced trainers and four busy loops on two cores, with 440 MiB, for 180 s | none refused | none refused |
| unpaced trainers on one core, for 140 s | 2,022 acknowledged, 726 refusals | 2,745 acknowledged, 534 refusals |

It may help, but the cluster was unhealthy after a minute either way, so it was undone. Where the cores suffice, it is not needed.

### The first verdict

`soak run --history --divisor 20` ran `3dc37959` for the hour, on three cores of a machine with a load of 60 to 195. Each server had 480 MiB and about 1.9 GB of files. No limit was changed, and it was run once. **It failed.**

| turnover | 1 | 2 | 3, with a kill | 4 | 5, with a wipe | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| batches/s | 8.5 | 7.6 | 8.8 | 9.6 | 12.9 | 10.5 |
| p99, s | 2.9 | 2.8 | 2.6 | 2.6 | 1.8 | 2.1 |

| what must stay within a tenth | range | |
| --- | --- | --- |
| memory; disk | −1.5% to +0.6%; −3.7% to +1.6% | met |
| batches/s; CPU for a node; p99 | −18% to +14%; −15% to +21%; −17% to +13% | **missed** |
| the status's memory over the kernel's | 1.02 to 1.11 | **missed** |

No read failed, of 34,764, and a random 300 were right. That check took about a minute. The pin gave the same bytes at the end, and after all servers were killed.

The speed rose and did not fall, with batches of the same size. Other work on the machine may be the cause, but that is not shown.
The status adds the newest rows that are on disk for lack of room to the resident memory. Since [unread rows give way to history](announced-slices.md), those two need not agree on H.

### The first pass

`soak run --history --divisor 16` ran `dd923ab8` once, and [passed](../benchmarks/history#the-soak). Two things differed from the run above.

- **It had six cores of its own, and its files were in a tmpfs.** The rest of the machine had a load of 100 to 210, and builds were using its disk. The speed then stayed within 6% and followed no trend, with no change to reads made for that. So the earlier rise was probably the crowded cores'.
- **The status counted some memory twice.** An unread row that has given way to a slice was added to the resident memory, which already has that slice. Rows now count only as far as they would not fit in place of the sealed data. The forecast of the days left had always allowed for that, and is unchanged.

A sixteenth was the most that we had room for. The whole of H on a real disk has not been run, and nor has the soak since [the changes to short slices](short-slices.md).
