# Scoring beside trainers

**The problem.** A scorer's p99 rose 15 to 20 times beside a flood of trainers. A small sample needs a fraction of a millisecond of CPU time, but it wakes a dozen threads in a row, and each waits for a core.

**The decision.** Leave the order to the kernel. Each priority has its own pool of threads in a server, and a connection moves there after its first call, so a call is never handed from thread to thread.
Urgent threads, in the server and in the scorer, ask for a time slice of 300 µs and a nice value of -10. The trainers' threads are left as they are.

The figures below are single runs of 6 s at `120c5874`, by [the benchmark's script](../benchmarks/scoring), with answers that were **not checked**. At that commit the scorer's threads had the short slice but no nice value.

| 1,000 samples a second | p50, ms | p99, ms | trainers' batches/s |
| --- | --- | --- | --- |
| alone, just after the import | 1.0 | 9.2 | 123 without a scorer |
| alone, later, with one server paused for 200 ms each second | 1.0 | 4.3 | |
| beside trainers, with no priority | 21.8 | 125 | 107 |
| with its own pool and short slices, and no negative nice value | 5.7 | 37 | 105 |
| the same, with the trainers at nice 5 | 3.3 | 15 | 117 |
| the same, with the trainers and the servers' ordinary reads at 19 | 1.5 | 12 | 98 |
| with the servers' urgent threads at -10 | 3.3 | 42, and 19 in a run with pauses | 83 and 85 |
| the same, with the trainers at 5 | 2.1 | 13 | 114 |
| the same, with the trainers at 19 | 2.0 | 11 | 111 |
| the same, with the trainers and ordinary reads in `SCHED_IDLE` | 1.1 | 19 | 102 |

So most of the tail was in the scorer's own process: a short slice is not enough while its threads weigh no more than a trainer's. Either side could move. Lowering every loader's threads would cost
trainers their share on any host with other work, whether or not anybody scores. So the scorer's are raised, and where that is not allowed, the user lowers the trainers.

We expected `SCHED_IDLE` to win. It has the best median, but a worse tail. On a machine that was busy with builds, it left the trainers 1 batch a second, and writes took 550 ms.
Probably a starved read holds something that a write needs. We did not trace that.

## Sharing calls

Reads never wait for company. Three are under way at a time in a process, and whatever arrives meanwhile goes as one batch. A sample took 9.0 calls at 1,000 a second, and 3.7 at 10,000, where its p99 was 5.6 ms.
If a shared batch fails, each read is made again alone, so one unknown node cannot fail the others.

## Writes

A small write of high priority skips the gateway's rounds, has its own connections, and gets an epoch within 3 ms. At 1,000 payments a second, that took a write and its sample from 18.9 ms to 9.3 at the median, and from 91 to 15.6 at p99.
Beside trainers, with the scorer at nice 0, only 821 a second got through, and the trainers fell to 59 batches a second.
In a profile on S, the servers' threads for all writes took 2.8 cores, and no function of ours had more than 2% of the samples.

## gRPC

A server answers with the ordinary client. At 1,000 a second, p99 was 4.5 ms alone and 16 ms beside trainers. At 10,000 only 3,680 a second were answered.
The benchmark's caller took the servers in turn, so they had little to share, and it asked a further server every 10 ms without limit, so a slow moment multiplied the load by up to eight.
It now keeps to one server for 256 calls, and may repeat one call in twenty.

## Not done

The disk has no queue of Shoal's own. Each pool has its own rings, and the rest is up to the kernel. Scoring from rows on disk was not measured.
