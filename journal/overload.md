# An overload ends when its cause does

**The problem.** After two of 32 servers had paused for four seconds, scoring and writes stayed down for as long as payments arrived, at under half of the cluster's capacity.
Each remedy for one slow server adds work: a hedge, a new connection, a retry alone. When all servers were slow, the remedies kept them so. [Stretching the shuttles' timers](shuttles.md#the-collapse) had only moved the point at which that began.

**The decision.** Nothing that lateness causes is without a bound.

| what | its bound | where |
| --- | --- | --- |
| reads under way | Three shuttles, or one while they are slow, and a place for each server, at least 16. The others wait in order, and one that could not end in time is refused. | `client/src/admission/` |
| hedges, further dials and retries alone | One budget. Ten calls that end in good time pay for a hedge or a dial, and eighty for a retry. It holds 32 hedges, and one for each server. | `scheduler/src/credit.rs` |
| dials without credit | One for each server, again once that connection has carried a call, or after a pause that doubles up to 0.64 s. | `client/src/net/pool.rs` |
| cancelled small calls | They keep their connection, whose next request waits in the client. So a paused server finds one call on each. | `client/src/net/link.rs` |
| reads of a lost partition | One keeps asking, and the others sleep. In a server they may have half of the threads. | `client/src/admission/vigils.rs` |
| searches for a restore | One at a time and one a second, and none while any server serves the process. | `client/src/cluster.rs` |
| handshakes | None with a caller that has left. gRPC from the servers' hosts has its own thread. | `server/src/listener.rs` |

Without credit, a hedge waits as long as one to the last replica does, and a retry waits for a shuttle. So an empty budget costs time, and fails no read by itself.

That deleted the overdue shuttle, the stretching of timers, and the scorers' own rules for connections.

## Options

| option | why not |
| --- | --- |
| Fail a call whose server has only connections with cancelled calls. | Reasoned about. A slow server would be called unreachable. A request that waits behind the cancelled call looks silent, which is the truth, and the scheduler needs no new case. |
| Refuse a retry that has no credit. | Reasoned about. While half of the reads need a lost partition, the other half would fail with them. |
| Let servers mark their handshakes. | It needs a new level, and a stranger could send the mark too. The source address works with the last release. |
| Shake hands with the newest caller first. | Callers now keep a handshake that is under way, so the oldest is as likely to be wanted. |

## Wrong guesses

- **We took the pool for the source of the connections.** With it bounded, 32 servers still opened 3,700 a second. Stack traces of `connect` showed that 88% were searches for a restore, which each read made near its deadline, at every server.
- **A read that waited for a lost partition first gave up its place and went on asking.** Under overload, slow partitions looked lost, so the line let everybody in, and hundreds of reads polled their connections. Now a false alarm puts reads to sleep.
- **Every hedge was paid for.** An outage of 40 reads then left no credit, and the next hedge waited 750 ms instead of 143. One against a server that seems to be down is now free.
- **A retry alone cost as much as a hedge, and a shared batch had half of its driver's time.** The retry's own calls then earned more than its price. That was reasoned about, and its gain was not measured. With one slow shuttle at a time and a short queue, 1,147 of a burst's first 1,525 payments succeeded, where 264 had.

## Measured

32 servers shared six cores, under TLS, with 150 payments a second. The hypervisor took from 2 to 65% of those cores from one second to the next, so the cluster was mostly at its capacity before any fault. These are single runs of the first version.

| fault | the last payment that failed was due |
| --- | --- |
| two replicas paused for 4 s | in the first second after it |
| half of the servers paused for 5 s | in the third second after it |
| ten times the load for 2 s | in the seventh second after it |

Eight servers on the same cores delivered 3,000 payments a second, and 4,200 of 7,500, at which the caller's one core was full. They opened no connection, no write failed, and no leader stepped down.
64 servers, and what this costs a calm cluster, have not been measured here.

## Why leaders step down

In all our runs of 32 servers before this change, leaders stepped down over thirty times because no majority had answered, and twice because they seemed to lose packets, on links that lost none.
A leader now logs how long it had waited for a thread and for its disk. Of two such step-downs, one had waited over a second for a thread and the other milliseconds, and both milliseconds for the disk.
Its cores were being taken by the hypervisor and by 31 other servers, against which a thread of Raft's own would not help. So it has none, and no timeout was changed.

A leader now passes on the lead only if Raft's own connections have repeated segments too, so that trainers' full links do not count against it.
**Counting those connections alone was worse:** busy leaders then passed it on four times in one run, for segments that were only late.
