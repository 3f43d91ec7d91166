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

`make soak SOAK=--history` has been tried only in two scaled forms, and **both failed**. No batch of the first was wrong, and the second was stopped unchecked.

| | memory of a server | what happened |
| --- | --- | --- |
| a twentieth, turning over in 40 s | 480 MiB | Writes fell 80 s behind their 130,000 edges a second. |
| a tenth, in 240 s | 560 MiB | Memory was full within 7 minutes, and writes were refused. |

The memory that writes need follows their rate and not the graph's size: the second graph had grown from 10,000 nodes to 75,000. So a short turnover needs more than `--divisor` gives.
Slow reads also held compaction up 31 times. Each disk held 4 GB for a graph of 0.6, of which the pin kept 0.6 and the stored parts 0.9.
