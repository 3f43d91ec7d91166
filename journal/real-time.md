# Why a scorer waited beside trainers

**The problem.** Beside trainers a scorer's p99 was 5 to 40 times what it was alone, although its threads had [a nice value of -10 and short slices](scoring.md#whose-threads-move).

**The decision.** While calls of high priority arrive, a server's urgent threads run in `SCHED_RR`, if they may. A warden takes that back when they use too much (`server/src/priority/real_time.rs`).

**The result** is in [benchmarks/scoring](../benchmarks/scoring).

## How we knew

We suspected a queue in the server, a lock that a trainer's call held, and the client's own CPU. But the benchmark's gRPC caller is one thread that takes no lock, and it began its calls 8 to 26 ms late at p99, against 2 alone.
And `schedstat` showed the urgent threads waiting for a core for longer than they ran. The kernel lets a waking thread interrupt only if it has not lately had more than its share. Otherwise it waits for the next tick, which is 4 ms here.

So we changed nothing but the class of those threads, from outside. These are single runs of 5 s on S, at 250 samples a second, on four cores that builds also used (p50/p99 in ms):

| | nice -10 | `SCHED_RR` |
| --- | --- | --- |
| gRPC | 9.1/42 | 5.3/12 |
| gRPC beside four trainers | 14.7/72 | 5.3/11 |
| Python beside them | 10.7/33 | 4.0/14 |
| their batches/s, beside gRPC and Python | 4.4 and 5.0 | 5.6 and 6.6 |

## Options

| option | result |
| --- | --- |
| A nice value of -20. | [No gain](scoring-costs.md#tried-and-not-kept). The wait is for a tick, whatever the weight. |
| Trainers in `SCHED_IDLE`. | [They starve](scoring.md#whose-threads-move) beside any other work. |
| Real time always. | Not built. It would put every cluster at risk for the few that score. |
| One rank for all urgent threads. | The runs above. An epoch is applied by 24 replicas at once, which can hold every core for milliseconds. So reads now outrank that. Not measured by itself. |
| The caller's own thread too. | Not built. It goes on to run a model, whose library may spin while it waits for ordinary threads. Users can run `chrt`. |
| A warden that only asks a thread of nice -10 for a sign of life. | The first version. It bounds a stall, but promises others no share: in overload, 512 threads of nice -10 kept the benchmark's own process from running for seconds. On separate machines they had starved the process that carried the network. |
| It also reads each thread's CPU clock, asks a plain thread too, and takes the nice value back. | Chosen. [The rules](../docs/scoring.md#priorities). |

On M, at twice the capacity, the trainers kept a quarter of their rate, and the next case had no failure. The warden's limits are for one server, so several on a host can together use more, until a sign of life is late. It has not run on separate machines.

A real-time thread may wake on its last core even if another is idle, and so interrupt an ordinary scorer on the same host. That was not measured apart. If that holds Python's lock, its other threads wait too.
