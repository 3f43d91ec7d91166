# Scoring beside trainers

**The problem.** A scorer's p99 rose 15 to 20 times beside a flood of trainers. A small sample needs little CPU time, but it wakes a dozen threads in a row, and each waits for a core.

**The decision.** Leave the order to the kernel. Each priority has its own pool of threads in a server, and a connection moves there after its first call, so a call is never handed from thread to thread.
Urgent threads, in the server and in the scorer, ask for a time slice of 300 µs and a nice value of -10. Small reads share their calls, and so do small writes.

**The result** is open: [the targets were not measured](../benchmarks/scoring) on a quiet machine.

## Where a payment's time goes

On S, with four cores of a crowded machine, in Python. These are single runs, as p50/p99 in ms. The limit is 20 ms at p99 for all steps together.

| | until a thread begins it | the write | the sample |
| --- | --- | --- | --- |
| 200 samples a second | 0.2/5.6 | | 5.1/14.7 |
| 100 writes a second, each with its sample | 0.4/7.8 | 18/41 | 9.8/27 |
| the same again | 0.5/10.6 | 28/105 | 13/41 |

So the write comes first, and its fsyncs of 0.4 ms do not explain it. We did not trace its steps. A sample takes twice as long after a write, probably since its replicas must first apply the epoch.
At these rates a sample makes 6 or 7 calls. Through gRPC the servers spent about 2.6 ms of CPU on each, with the stream's share, and no function stood out. The target allows 1.6 ms for everything, so it depends on full shuttles.

## Whose threads move

These are single runs of 6 s with a prototype, on M without types, whose answers were not checked.

| 1,000 samples a second | p50, ms | p99, ms | trainers' batches/s |
| --- | --- | --- | --- |
| beside trainers, with no priority | 21.8 | 125 | 107, and 123 without a scorer |
| with its own pool and short slices | 5.7 | 37 | 105 |
| with the servers' urgent threads at -10 too | 3.3 | 42 | 83 |
| the same, with the trainers at nice 5 | 2.1 | 13 | 114 |
| the same, with the trainers and ordinary reads in `SCHED_IDLE` | 1.1 | 19 | 102 |

So most of the tail was in the scorer's own process. Lowering every loader's threads would cost trainers their share on any host with other work, whether or not anybody scores. So the scorer's are raised.
We expected `SCHED_IDLE` to win. But on a machine that was busy with builds, it left the trainers 1 batch a second, and writes took 550 ms.

## Reads share a shuttle

Small reads with the same fanouts and features go as the subgraphs of one batch (`client/src/read/shuttle.rs`), and share its calls and its confirmation. Each keeps its own seed and time, so it gets the bytes that it would get alone.
If a shared batch fails, each read is made again alone, so one unknown node fails no other. A server answers gRPC with the ordinary client (`server/src/samplers.rs`), so its callers share shuttles too.

The prototype answered 3,680 of 10,000 gRPC calls a second, with a p99 of 409 ms. Its caller took the servers in turn, so they had little to share, and it repeated every slow call without limit.
Now a server's shuttles leave 2 ms apart, so that they fill, and the benchmark's caller limits its repeats. A server also refuses a call that has waited for a quarter of its deadline, so that it does not work on answers that nobody wants.

Small reads still ask the voters themselves, once for each shuttle. [Tellers](tellers.md) would divide that further, but their roll call can take longer than a score may.

## Writes share calls, and not commits

A small write of high priority skips the gateway's rounds. In the prototype each then made its own calls, and beside trainers 821 of 1,000 a second got through, with a p99 of 1.7 s.
Now one call to each server is under way at a time, and takes all that have arrived meanwhile (`server/src/gateway/rounds.rs`). So they share calls, fsyncs and entries of the catalog's log.

Each is still a commit of its own, so the catalog's limit on commits a second stands. Joining several callers' writes into one would lift it, but each has its own key, position and refusal.
A scorer that needs more writes what it has read from its queue in one call, as [the example](../docs/scoring.md) does.

Writes that wait for a slow partition keep at most half of a gateway's places for scoring. And scoring has room of its own ahead of the clock, so a stopped feed's backlog does not get its writes refused.

## Missing nodes

With `missing="zeros"` the batch is drawn without those seeds, and their empty subgraphs are put in afterwards. So the servers and the ordinary path know nothing of it.

## Even turns

Under overload, a process whose batch was fast stayed free of [turns](turns.md), and so kept its batches fast while the others queued. A server's reports now say that a batch has waited for a second, and all processes then take turns.
On a crowded machine, with 160 trainers, the luckiest then got 4 and 9 batches in two runs, where it had got 38, and the median trainer 2 and 1, where it had got none. But 4 and 5 reads ran out of time, where none had.

## Not done

The disk has no queue of Shoal's own. Each pool has its own rings, and the rest is up to the kernel. Scoring from rows on disk was not measured.
