# Shuttles that wait

**The problem.** [A small read is nearly all fixed cost](scoring-costs.md), and the last attempt to share it had seemed to make things worse. Past its capacity, a server refused most of gRPC's calls, and went on doing so.

**The decision.** A scorer's shuttles leave 3 to 6 ms apart, and wait for riders even when none is away. Their time limits stretch while reads succeed slowly.

**The result** is in [benchmarks/scoring](../benchmarks/scoring).

## Nothing had got worse

`3dc37959` and `e027503d` took turns on one quiet machine, with one script, on S with types and times. gRPC's caller took the servers in turn.

| | `3dc37959` | `e027503d` |
| --- | --- | --- |
| trainers alone, batches/s | 35.5, 37.3, 37.5 | 37.5, 45.0, 41.7 |
| p99 in ms at 1,000/s | 6.7, 7.3, 6.5 | 7.7, 6.5, 6.7 |
| with a paused server | 9.8, 8.2, 8.5 | 8.9, 8.8, 8.3 |
| beside trainers | 114, 67, 30 | 94, 73, 48 |
| at 4,000/s | 268, 115, 133 | 78, 115, 67 |

The same on M was lost, since its import outlasted the script's time limit. Its one run did show how much machines differ: on one whose host was busy, `3dc37959` gave 14.7 batches/s and a score's p50 of 47 ms, where it had given 20.2 and 6.5.

## What sharing can gain

One thread asked for more and more pairs in a call, on S and crowded cores, which double these times:

| pairs | calls | the servers' CPU time, ms | the client's |
| --- | --- | --- | --- |
| 1 | 10 | 2.3 | 1.8 |
| 4 | 15 | 4.4 | 3.0 |
| 16 | 20 | 6.1 | 3.2 |
| 32 | 25 | 9.4 | 4.3 |

So a pair costs 4.1 ms alone, and 0.6 among sixteen. No other design came near that:

| option | what it would gain |
| --- | --- |
| Ask when the seeds were created in the first hop's calls. | One round of five, and the cheapest: about 8% of a full shuttle. It needs a new level. Not built. |
| Choose replicas so that a round calls the fewest servers. | The plan does that already, for small pieces. |
| Answer a call on the thread that read it. | The pool does that already. |
| Cache hot lists and rows. | A call is saved only if all its nodes are cached, which in a shuttle is never. Not built. |
| Send a gRPC reply's six frames in one system call. | Not built. At 2,000 samples a second, all of gRPC took under 0.1 ms of the server's runtime for each. |

## When a shuttle leaves

A fixed wait would slow a program whose threads each make one read after another. So a shuttle also leaves once as many reads wait as were under way when the last returned. One thread thus never waits.
With arrivals at random, that number grows until the timer decides. Calls of up to 13 pairs now ride too, where two pairs were too many.

With this and [real time](real-time.md), on S and four crowded cores, the threads that read and sample took 0.6 ms for each of 2,000 samples a second. Before, they took 1.7 for each of 1,000, and fell behind at 2,000.

## The collapse

A shared batch had 250 ms, after which each rider went alone, at seven times the cost. After a stall or a cold start, a server's 64 threads were thus all alone, and each later shuttle was late because of them.
The caller's hedges then took that to the other seven servers. We stopped all servers for half a second under 1,500 samples a second, on four crowded cores, and counted what failed of the 7,500 that were timed. The other load varied from run to run.

| change, each added to the last | failed | sampling threads woken in a ms |
| --- | --- | --- |
| A connection that comes free wakes two reads that need it, and not all. A scorer's rows come through the socket, so a late call costs no array and no connection. | 6,746 | 128 |
| The limits are three times what the last success took. | 4,116 and 5,501 | 66 and 61 |
| Reads look for a free connection less often when many wait, and open no extra one while those turn over. | 4,799 | 37 |
| The slowest success counts for two seconds, since one quick read had reset the limits. A driver whose caller has left finishes the trip. Scoring [loses its nice value](real-time.md) while it starves others. | 0 | 9 |

The last three changes were not measured apart. We had first blamed the waking, which was a cost and not the cause. At 6,000 a second those four cores now answer 1,900, and an ordinary thread that sleeps woke at most 34 ms late.

## What stands in the way

[The figures on M](../benchmarks/scoring) are single runs. A run of `e027503d` that was to take turns with them did not finish its import in time. Its last figures, on another machine, were a p99 of 17 ms from Python and 41 through gRPC at 1,000 a second, 126 at 10,000 with many in a call, and 496 through gRPC beside trainers.

- **gRPC at 10,000 a second.** The servers took 13.1 cores and the callers 2.2, which is all there are. Reads took 3.2, the threads that sample 2.8, and the runtime 4.0, of which the stream has 2. Each call has a thread of its own, which was woken three times. A driver that answered all its riders' calls would need one.
- **One payment in a call from Python.** Each costs the interpreter 0.6 ms of cold caches and handing over its lock, against 0.07 in a loop. At 10,000 that was 6.3 cores, and the servers took 9.
- **Beside trainers.** Through gRPC the urgent threads still waited for cores, for 0.4 and 0.6 of one, where alone they did not. So the warden had probably set them back for a part of the run. We did not record that, nor why Python's calls began 187 ms late at p99.
- **A paused server that is called itself.** The caller waits at least 10 ms before it asks another, and has only 16 such copies under way.
- **Writes.** At 1,000 a second they take 6 cores more, so there is no room for trainers, and two fsyncs in a row alone can take 20 ms.
- **Closed connections.** At twice the capacity, some gRPC connections were closed in the middle of a reply. We did not find out why.
