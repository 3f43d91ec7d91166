# What a score costs

**The problem.** [Scoring](scoring.md) had only been timed on crowded cores. On 16 quiet ones, with M, it fell behind at 4,000 samples a second, where 10,000 are wanted.

**The decision.** Nearly all of a small read's cost is fixed, so share it more: a scorer has one shuttle away at a time, unless that is late. Reads through gRPC that name a new epoch now share shuttles too.

**The result.** The targets were still missed, and the gains on S [did not show on M](#what-came-of-it). [Shuttles that wait](shuttles.md) and [real time](real-time.md) came next.

## The limit

16 cores give 1.6 ms for each of 10,000 samples a second. The stream of writes takes 3 of them, and a p99 needs a fifth of the rest idle. **That leaves 1 ms.**

| a sample's work | CPU time | how we know |
| --- | --- | --- |
| drawing and fetching 364 nodes | 0.2 ms | an estimate: a trainer's million nodes take 0.4 s at the servers, and half of that in the client |
| Python's arguments, and 27 arrays | 0.07 ms | a loop without the read. After a sleep, on a crowded machine, the same code took 0.7 ms |
| five rounds, in 10 to 16 calls | about 2 ms, for each shuttle | gRPC at 1,000 a second, where hardly any shared |

So the limit is about 0.3 ms, and 1 ms needs four or more samples in a shuttle. The least latency is that of five rounds, each of two wake-ups. A thread waited 80 to 130 µs for its core after each, although two thirds of the cores were idle.

## Where it stood

At `3dc37959`, in single runs of 4 s. The last columns are the cores that each kind of thread used, and how often all of them were woken in a millisecond.

| case | p50/p99 in ms | Python | read threads | gRPC's samplers | runtime, with the stream | wake-ups |
| --- | --- | --- | --- | --- | --- | --- |
| Python, 1,000/s | 6.5/33 | 1.3 | 1.0 | | 2.6 | 35 |
| Python, 4,000/s | 346/580 | 4.9 | 4.0 | | 3.6 | 93 |
| gRPC, 1,000/s | 4.5/13 | | 1.7 | 1.0 | 3.3 | 52 |
| gRPC, 4,000/s | 109/260 | | 4.4 | 2.9 | 4.0 | 89 |
| Python, 1,000/s, beside trainers | 1,288/1,664 | 1.2 | 1.0 | | 2.9 | |
| gRPC, the same | 63/472 | | 1.7 | 1.1 | 4.3 | |
| Python, 200 writes/s | 32/221 | 0.5 | 0.3 | | 4.3 | 40 |
| Python, 1,000 writes/s | 24/98 | 2.3 | 1.8 | | 8.2 | 103 |
| gRPC, the same | 126/264 | | 2.4 | 1.6 | 4.6 | 77 |
| gRPC, the same beside trainers | 760/2,003 | | 2.0 | 2.6 | 4.7 | |

The cores were mostly busy, with fixed costs. A profile had no peak but the kernel's switching, which was a third of Python's time.

## Fuller shuttles

A sample made 6.1 calls at 1,000 a second, and as many at 4,000 with the cores saturated. So load did not fill the shuttles, for three reasons:

- **Any shuttle that returned left again at once.** Once three were away, three stayed away. Now the next leaves only when the latest is back, or has been away for 2 ms and 1 ms for each rider, up to 6.
- **Its departure was noted only when its driver had woken.** A read that came in between set out by itself.
- **Room was counted as if every fanout were filled,** which is 5,002 nodes for a pair that has 364. Only 13 fitted. A scorer's shuttle now takes 33.

The first and the third together, with 32 threads on S and four crowded cores, took a sample from 1.62 ms of the client's CPU to 0.92, and from 10.8 sleeps to 5.2. They were not measured apart, nor the second at all.

## Other finds

| find | change | what it gained |
| --- | --- | --- |
| A gRPC read with a `min_epoch` that its server's client had not read yet took no shuttle. If the server had not heard of the epoch either, it first made a round to ask. After a write that is nearly every read. | The server waits up to 20 ms for the epoch, and vouches for it. | Not measured by itself. Before it, a read after a write woke 20 times as many sampling threads as there were samples |
| A caller that takes the servers in turn gives each an eighth as much to share. | The benchmark's callers keep to one each. | At 500 a second on S, 1.1 cores for sampling and reading, against 1.4 |
| Four pairs may have 20,000 nodes, and only a call with as many seeds as the last was known to be small. So a consumer's calls queued for [turns](turns.md), behind the trainers' batches. | The estimate goes by the last call's nodes for each seed. | Found by reading |
| A batch made 200 Python strings, and a view of each array. | The strings are made once, and NumPy is told the type. | 79 µs to 67 for Python's share, in a hot loop |
| Python's threads wake on whichever core is idle, and the interpreter's data follows them. | The benchmark can give a process one core. | 0.54, 0.64 and 0.52 ms a sample to 0.43, 0.48 and 0.29 |
| The benchmark's own hash let go of the GIL 27 times for each sample. | It uses the oracle's digest. | Not measured by itself. It inflates Python's figures above |

## A write's steps

With timers in the servers, on S with eight servers, four crowded cores and files in memory, at 100 writes a second (p50/p99 in ms):

| validating | looking up | storing | committing | of which Raft's round | counting superseded rows | the whole call, from Python | its sample |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.1/4 | 0.8/7 | 1.7/8 | 3.8/17 | 2.5/11 | 0.0/3 | 11.8/38 | 9.3/31 |

With no disk to wait for, the time is a chain of about twenty wake-ups, and it doubles when the cores are busy: the same build took 6.6 ms at a quieter moment.
And the writes make the cores busy themselves. An epoch wakes about 100 threads, since five members log it, eight mirrors hear of it and 24 replicas each apply it on another thread.
From the two rates above, an epoch costs about 7 ms of CPU, and a write 4 ms, mostly for its calls to seven servers. A run of these timers on M was lost to an error in its script.

On M the gateway also prepared the stream's writes, of 116 kB each and six to a round, on the two threads that carry Raft and the express writes. Writes of over 64 KiB now go to another thread. That was found by reading, and not measured by itself.

## Tried, and not kept

| option | result |
| --- | --- |
| A nice value of -20 for urgent threads, in place of -10. | Beside four busy loops on each core, p99 was 13 ms, against 16 and 13. |
| Express stores leave only every 3 ms, so that more share a call. | By the costs above it would save 2 cores at 1,000 writes a second, for 1.5 ms more. On crowded cores it made a fifth fewer syncs, and was no faster. It was not run on quiet ones. |
| Small epochs are applied on the runtime's thread. | Reasoned about. It would halve an epoch's wake-ups, but applying may wait for a disk, and would then stop the heartbeats. |

## What came of it

One run on M, on another machine of the same kind, and with a changed benchmark. So no difference is proved.

| 1,000 a second, p50/p99 in ms | before | after |
| --- | --- | --- |
| Python | 6.5/33, on 5.4 cores | 6.9/17, on 4.6 |
| gRPC | 4.5/13, on 7.1 cores | 8.8/41, on 5.6 |
| Python, and gRPC, with a paused server | 8.4/29 and 5.0/15 | 26/129 and 14/215 |
| a write and its sample, in Python and through gRPC | 24/98 and 126/264 | 174/337 and 45/102 |
| trainers alone, in batches/s | 20.2 | 8.6 |

The trainers use none of this, so the machine was slower, or the cluster was behind, or another change has cost them. But **the changes may have lengthened the tail:** with one shuttle away, a late call holds up every read.
The benchmark's gRPC callers now also keep to the paused server, and its Python writers have 96 threads where they had 256. [Run alternately](shuttles.md#nothing-had-got-worse), the two builds did not differ.

**A wrong guess:** that busy cores would fill the shuttles by themselves. Far behind, a sample still made 4.4 to 5 calls. Probably the Python processes were short of cores, so their reads trickled in, and the servers spent those cores on nearly empty shuttles.
A shuttle may have to wait for riders even when none is away.

**Another:** that fsync does not explain a write. An idle disk's does not. But eight servers share this one with the stream, and its p99 was 9 to 147 ms during the runs. A write needs two in a row.

## What stands in the way

- **Five rounds.** The second only asks when the seeds were created, and could be a section of the first hop's calls. That needs a new level, and would save a fifth.
- **An epoch's cost,** which limits express writes to 300 epochs a second, and takes two cores for those.
- **Eight servers on one machine.** Each sleeps between calls, and wakes with cold caches.
