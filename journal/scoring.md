# Scoring beside trainers

**The problem.** A scorer's p99 rose 15 to 20 times beside a flood of trainers. A small sample needs little CPU time, but it wakes a dozen threads in a row, and each waits for a core.

**The decision.** Leave the order to the kernel. Each priority has its own pool of threads in a server, and a connection moves there after its first call, so a call is never handed from thread to thread.
Urgent threads, in the server and in the scorer, ask for a time slice of 300 µs and a nice value of -10. Small reads share their calls, and so do small writes.

**The result** is in [benchmarks/scoring](../benchmarks/scoring). What a score costs, and why the targets are hard, is in [scoring-costs.md](scoring-costs.md).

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
Now shuttles [wait to fill](shuttles.md), and the benchmark's caller limits its repeats. A server also refuses a call that has waited for a quarter of its deadline, so that it does not work on answers that nobody wants.

A shuttle asks the voters once. One of 4,096 nodes or more, which a dozen scores fill, counts as a batch and asks a [teller](tellers.md). Smaller ones do not, since a roll call can take longer than a score may.
So many processes that each score a little can still overwhelm the voters of a large cluster.

## Writes share calls, and not commits

A small write of high priority skips the gateway's rounds. In the prototype each then made its own calls, and beside trainers 821 of 1,000 a second got through, with a p99 of 1.7 s.
Now one call to each server is under way at a time, and takes all that have arrived meanwhile (`server/src/gateway/rounds.rs`). So they share calls, fsyncs and entries of the catalog's log.

Each is still a commit of its own, so the catalog's limit on commits a second stands. That limit bounds its table of recent keys, so only writes without keys could share a commit.
Joining those in the client was rejected on paper. They would share a position, which is promised to order all writes. `superseded` could not be divided among them, and a `WriteInDoubt` would name a key that none could send again alone.
A scorer that needs more writes what it has read from its queue in one call, as [the example](../docs/scoring.md) does. Such a write is express up to 256 records.
At first the bound was 16, and a larger one waited for the stream's rounds, and for the feeds that [set out together](feeds-together.md).

Writes that wait for a slow partition keep at most half of a gateway's places for scoring. And scoring has room of its own ahead of the clock, so a stopped feed's backlog does not get its writes refused.

## Missing nodes

With `missing="zeros"` the batch is drawn without those seeds, and their empty subgraphs are put in afterwards. So the servers and the ordinary path know nothing of it.

## Even turns

Under overload, a process whose batch was fast stays free of [turns](turns.md), and so keeps its batches fast while the others queue. We had a server's reports say that a batch had waited for a second, and all processes then took turns (`ec30be13`).
On a crowded machine, with 160 trainers, the luckiest then got 4 and 9 batches in two runs, where it had got 38, and the median trainer 2 and 1, where it had got none. But 4 and 5 reads ran out of time, where none had.
**So it was undone,** since a failed batch ends a job and an unfair share does not. We did not find out why they failed.

## Not done

The disk has no queue of Shoal's own. Each pool has its own rings, and the rest is up to the kernel. Scoring from rows on disk was not measured.
