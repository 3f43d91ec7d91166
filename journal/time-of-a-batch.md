# Where the time of a typed and timed batch goes

**The problem.** A batch of U8 took 850 to 930 ms of CPU on 16 cores, against a roofline of 240. One Python trainer got 9 a second on six cores.

**The result.** At home it now takes 510 to 550 ms, which gives 1.7 times the batches, and not the 2.0 that we aimed for. [The benchmarks](../benchmarks/one-machine#one-place-and-one-time) have every run.

## The table

This is one machine, with 2 million nodes and 8 partitions, and not the user's 3 billion. Each column is one profile of 10 s on a quiet AMD EPYC, with seed 4410, divided by [stages.py](../benchmarks/one-machine/stages.py).
The division goes by the names of functions, so inlined loops end up in "the rest". The newer build also has [the servers' changes](serving-u.md).

| CPU ms a batch | `c32ce017`, shuffled | `aa3eb695`, shuffled | `aa3eb695`, at home |
| --- | --- | --- | --- |
| MB over sockets | 239 | 231 | 123 |
| both sides: kernel | 159 | 148 | 79 |
| both sides: cipher | 77 | 86 | 42 |
| both sides: copies, much of them for rustls | 55 | 51 | 33 |
| trainers: labelling | **75** | **23** | 21 |
| trainers: cache and hot rows | 20 | 9 | 66 |
| trainers: dealing, placing, edges | 39 | 38 | 28 |
| trainers: the rest | 17 | 17 | 21 |
| servers: finding and copying rows | 158 | 102 | 46 |
| servers: draws | 73 | 72 | 67 |
| servers: waiting for prefetches, of both | 43 | 63 | 44 |
| servers: the rest | 70 | 69 | 47 |
| **all reading** | **786** | **678** | **494** |
| **its limit** | 240 | 240 | about 165 |
| writes and upkeep | 65 | 84 | 46 |
| the benchmark's digest | 21 | 22 | 22 |
| the typical batch alone, in ms; the slowest 1% under full load | 259; 1,234 | 144; 1,140 | not run; 834 |

The limit counts 1.0 ns for each byte of rows under TLS, 0.66 for any other byte, 15 for each edge and row, and 10 to label an edge. Those are bare loops on a Xeon, for a batch of 200 MB.
At home we took off 115 MB, and added 70 ns for each row from the mirror. The cipher did not change, and took a tenth longer in the second column, so the machine was probably that much slower then.

The cores were idle for under 1% of the time. So nothing waits, and the slow batches are those that queued for a core.

## Each change by itself

These are from a busy machine, with 1.2 million nodes and no writes, once each. Only the shares and the bytes mean much.

| change | what it gave |
| --- | --- |
| Each subgraph's table is filled once a hop, and not once for each relation and run. Short lists are merged by copies of a fixed size. | Labelling fell from 10.3% of all CPU to about 3%. The trainers' CPU went from 263 ms to 210. |
| A call has a table of subgraphs, and two bytes for each node in place of 8 or 16. A frontier is dealt once for all its relations. | About 13 MB less, by our count. It was measured only with the next. |
| Repeats are [counted only while that pays](mirror.md), and a hit asks no server. | The search fell from 3.4% of all CPU to about 1%. With the change above, the trainers' CPU went from 210 ms to 189. |
| [The mirror](mirror.md) | In the table above, 678 ms against 494. |
| Threads for one batch | Not measured alone. A lone batch takes 115 ms less, of which the trainer's smaller CPU explains about 85. |

A server says in its report that it takes a table, and the client remembers that for the connection alone. So neither a mixed cluster nor a server that goes back to the last release meets one.
Runs of equal times, as in `76a730e9`, would by our count be one or two nodes long with 64 partitions.

Linear probing labelled a neighbor in 5.5 ns, against 6.7 to 7.7 for our buckets. That is 2 ms a batch, so there is still one table.

## Threads for one batch

[The crew](convoys.md) received rows on four threads, and copied them to the batch's own. It served only a batch that was alone in its process, and judged idle cores by the whole host's load.
Its threads now put rows in place themselves. Labelling, dealing and the edges' arrays are split too.

A process adds its own CPU time to the idle time of the cores that it may use, and divides that among its batches in flight. Without its own time, a crew would take itself for a lack of cores.
On a full machine the result is one thread. The hops' answers and the copies from the mirror are still on one thread.

| option | why not |
| --- | --- |
| Splitting the seeds, and joining whole batches | *Reasoned about.* It multiplies the calls, and the labels of the parts interleave, so every array would be copied again. |

One Python trainer gets 19.8 batches a second, and uses 5 of its 8 cores. The servers' 16 cores are about 70% busy with it. We guessed that they waited for the three connections to each server, and [more of those](flat-picks.md) gave 24.9.

## What stands in the way

- **Moving bytes** is 285 ms of a shuffled batch, and 154 at home. That is 1.25 ns a byte, near the 1.0 of a bare loop. Only fewer bytes help. At home about a third of them are edges, ids and requests.
- **The servers' draws,** with their part of the prefetches and of the rest, are about 130 ms whatever the seeds. A mirror of a partition's neighbor lists would move a part of that to the trainer, and save its bytes.
- **The cache** costs 110 ns for each row that it gives. Perhaps a third of that is for misses, which are asked about, grouped and offered. A server could send a row's span with the row, and save that round.
- Twice the base needs another 80 ms or so at home. The last two would have to give it.
