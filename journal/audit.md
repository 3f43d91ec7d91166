# Three independent audits

Each was made by someone who wrote none of Shoal, from the documents and the public interface alone: the `shoal` command,
the Python package and the gRPC call. The first wrote a recorder, a model of the graph and a checker, in [audit/](../tools/audit).
The second and the third each reviewed and extended them. The third ran them all after the last fixes.

**No answer had a wrong byte, no acknowledged write was lost, and no `lag` was false.**

```sh
make build && .venv/bin/pip install pyarrow scipy grpcio-tools
.venv/bin/python tools/audit/run.py --seed 1      # --only traps --faults trap:wipe runs one fault
```

That takes about seven minutes and wants 16 free cores. It needs Linux with iproute2, util-linux and strace, and was run as root.

## What was audited

| audit | commit | build | seeds | faults | result |
| --- | --- | --- | --- | --- | --- |
| first | `f2a60ab`, `8de30c1` | `dev` | 1 to 3 | 163 | findings 1 to 3 |
| second | `147212d` | release | 4 to 6, each on some scenarios | 144 | findings 4 and 5; a stall |
| second | `b5de0a6` | release | 7; and 8 with a flapping leader alone | 110 | a stall |
| second | `142d9cf` | release | 9; and 4 and 5 on the scenarios of findings 4 and 5 | 115 | nothing wrong, no limit missed; finding 6 |
| second | `aacd37e` | release | 10; and 11 on the probes alone | 98 | nothing wrong, no limit missed |
| second | `8c84e91` | release | 12 and 13, each on some scenarios, with 19 traps | 76 | nothing wrong, no limit missed |
| the second's tools | `9458c5d` | release | 21, on five scenarios | 52 | nothing wrong in 42,410 answers; one miss, [the test's fault](#a-frozen-client) |
| third | `df245f8` | release | 31, on the second's scenarios | 98 | nothing wrong, no limit missed |
| third | `df245f8` | release | 32, on four new scenarios | 43 | nothing wrong; finding 7, 19 times; one miss, the test's fault |
| third | `df245f8` | release | 33 on those four, and 34 on a fifth | 55 | nothing wrong; finding 7, 2 and 17 times |
| third | `df245f8` | release | 9, on the scenario of finding 6 | 10 | nothing wrong, no limit missed |
| third | `df245f8` | release | 35, on everything | 153 | nothing wrong; finding 7, 13 times |
| third | `9eafccc` | release | **36, on everything** | 153 | **nothing wrong, no limit missed** |
| third | `9eafccc` | release | 32 to 35, each on a scenario where it showed finding 7; and 37 with folds alone | 48 | nothing wrong, no limit missed |

Every run of the second and third audits is in this table. The audits grew between runs, and no limit was loosened. With seed 12 the
audit's own corrupting of a record crashed. That was fixed, and the same record was judged again.

With seed 32 a new scenario killed one of five servers for good, and waited for health. That needs a spare server for the dead one's
seat, as the documents say. So the scenario ended early. It now has six servers, and the same limit.

During the third audit the host took at most 9% of the machine's time, and 25% with seed 35.

## Findings

1. **After the trap, answers lacked the trapped write. Closed.** C is cut off, A and B acknowledge a write, A dies, B returns
   with an old or empty disk, and C is reconnected. Just after the partition had a majority again, a new client was answered at
   C's old epoch. It showed in 18 traps of 18. It was fixed by `0e11cc3` and `b3cd08f`: see
   [checker.md](checker.md#the-end-of-a-trap). The second audit saw it in none of 67.
2. **A client wrote into another graph. Closed.** A new cluster took the addresses of the old, and acknowledged the writes of the
   old one's client. Now that client's reads and writes fail, and the new graph does not hold what it sent.
3. **Two small ones. Closed.** A key sent again with other contents could give `UnknownNode`, not `InvalidArgument`. And there
   was no `shoal export`.
4. **Writes waited over 4 s while the leader's link flapped. Fixed by `9c67cc0`.** The limit is 3 s. Six writes that were in flight
   at the first cut waited 4.1 to 4.6 s, though a new leader acknowledged others after one. It showed in 1 flapping of 17 before the fix, the stalled run aside.
   It showed in none of 9 after it, with a longest small write of 2.5 s. One of the 9 had the same seed. So few runs do not prove the fix.
5. **A loader outlasted its deadline. Fixed by `8ec264b`.** In a trap, one `next` with a timeout of 5 s raised `Unavailable`
   after 7.3 s. It was seen once, and not after the fix. The audit has no way to cause it at will.
6. **With the leader cut from the servers alone, writes could wait 2.9 s. [Fixed](write-cost.md#a-leader-that-is-cut-off).** That is within the limit of 3 s, but
   [faults.md](../docs/faults.md) said one or two. It showed in 2 such cuts of 4 after `9c67cc0`. Two cuts before it took 1.2 and 1.5 s.
   The third audit timed 34 such cuts, one with the same seed. No write waited over 1.5 s. In 21 flappings none waited over 1.9 s.
7. **A node just acknowledged to another client could be unknown. Fixed by `2e39556`.** [python.md](../docs/python.md) says that a read
   looks for it for half a second. With one server dead, a read gave up after 10 ms. With one silent, it spent all of its time in vain.
   Twice it gave up with no server faulty. This broke no promise of the contract, since the read's epoch was within its lag.
   It showed in 90 reads of 30,824 before the fix, and in none of 26,955 after it. The table counts 51 of the 90: a read that looks
   for its half second during a fault is no miss, nor one with several servers faulty.

### A frozen client

With seed 21, one read took 5.03 s and reported a `lag` of 5.14 s. That was counted as a miss. It was the test's fault.
The audit freezes clients on purpose, and this read ended when its client was due to be woken. The answer was right, and its `lag` was true.
In those seconds the thirteen other clients had lags of at most 0.81 s. That client's next read had one of 0.09 s.

The checker did not know when a client was frozen. It excused such clients from three rules altogether, and not at all from a fourth.
The third audit records each freeze, and replaced those four rules. A call that was not frozen is held to all four.

| rule, for a call that the audit froze | before | now |
| --- | --- | --- |
| It ends by its deadline | not checked | checked, less the time frozen |
| Its `lag` is still true on return | not checked | checked, less the time frozen |
| It does not fail with one faulty server | not checked | it may fail only if the freeze took all but 1 s of it |
| Its `lag` is at most 5 s | checked, though nothing can meet it after a freeze of 5 s | it may be more only if the freeze explains all but 1 s |

### Two stalls

Both count as misses. Neither gave a wrong answer.

- With seed 7, all eleven clusters stalled together for most of a minute. A build at high priority had taken their cores, and the load
  average reached 330. Limits on time were missed 1,723 times. One probe could not finish, as a write of its set-up ended in doubt.
- With seed 5, three clusters stalled together for four seconds, and ten writes waited over 3 s. The cause is not known.
  The clusters shared only the machine.

## The method

Sixteen clusters of three to six servers run in two shifts, each with five to fourteen client processes. Caches, same-host reads
and hedging are on. The graphs are undirected or directed, keep or merge repeats, and have float32 or float16 rows of arbitrary bits.
One cluster uses TLS and tokens.

- **Seven mixed clusters** have two to eight partitions. Their clients are writers, readers with a private, a tiny and a shared cache,
  a same-host reader, a loader, a reader of old and pinned epochs, and one that is a new client for every two calls.
- **Two swarms** have 36 threads that send small writes. Of those, 24 go through the server that the client prefers, and 12 call any
  server through gRPC. They name nodes of writes that are in flight, just acknowledged, refused or in doubt. Each write creates a node
  of its own, which shows whether it was applied. Four more clients read only written nodes through caches, while those rows are rewritten.
- **Two large graphs,** on 16 and 32 partitions, are read in batches of 27 to 80 MB. That is many times what a client asks for at once.
- **Three churned clusters** have thousands of rows rewritten each second: some all the time, most every ten seconds, and some never.
  Clients read them at the newest epoch, at epochs of every age up to the retention time, and at pins.
- **Two more** lose a server again and again, mostly the leader. There, and in two of the churned ones, a writer tells other processes of each node
  that it creates. They ask for it about a millisecond after the acknowledgement.

The faults were:

- **Processes:** kill, SIGTERM, long and short pauses, rolling restarts, the restart of all, and two replicas killed, paused or cut off.
- **Disks:** wipe, rollback by a copy and in place, bit flips and truncation while stopped and while running, a full disk,
  and every fsync failing at two replicas. Also floods of writes until a fold, a kill in a fold, and kills while a replica is copied.
- **Memory** that seems to run out and return, so that [settled rows](settling.md) are let go and copied again.
- **The network,** with packets dropped between namespaces: both ways, one way, from servers or clients alone, flapping,
  the leader in a minority, no catalog, and storms.
- **Traps:** a partition's, the catalog's, and the replacement of the only two holders of a write.
- **The roster:** replacement by timer and by command, drain, join and removal.
- **Clients:** users of the shared cache and same-host readers, frozen and killed. Some are frozen for 7 s in a long read, while its rows are rewritten.

Many of those that hit one server hit the catalog's leader, which is also the server that small writes prefer.

The checker applies the acknowledged writes to its model in the order of their positions, and computes every answer again.
The second audit added four rules. An edge's ends exist at its place in the order. A write finds every node that was acknowledged
before it began. A refused write's node does not exist at the end. With one faulty server, no single write waits over 3 s.

The third added two. A read finds a node that was acknowledged to another client. With one faulty server, no write is refused as `Unavailable`.
It also applied the limits for one faulty server to calls between faults, and to those that outlast one. Those had not been judged.

Each full run also corrupts a true record in 20 ways, such as a wrong row, another draw, a write applied twice and a false lag.
The checker noticed all of them.

## The promises

The counts are those of the first audit, and of the second at `142d9cf` and `aacd37e`. The second's other runs checked over 210,000 more
answers and 106,000 more writes. Those of the third are of its last full run, at `9eafccc`. Its other runs checked over 450,000 more answers.

| promise | how it was checked | first | second | third | verdict |
| --- | --- | --- | --- | --- | --- |
| 1. Durable | The whole graph is read at the end. No write is acknowledged while two of its replicas are gone or cannot sync, or with no catalog | 26,100 writes | 76,283 writes | 54,461 writes | kept |
| 2. One epoch | Every answer against the model. Rows that a client holds are looked at again later. No write joins an epoch that was already read | 112,732 answers; 22 million rows from caches | 169,197 answers, 1,361 over 20 MB; 54 million rows from caches, at least 14 million of written nodes; 28,544 hedges | 135,577 answers, 627 over 20 MB; 30 million rows from caches; 18,569 hedges | kept |
| 3. Forward only | Each client's epochs and acks, across threads and in loaders; `min_epoch` | all answers | all answers | all answers | kept, since finding 2 |
| 3. Fresh | No write acknowledged longer ago than `lag` is missing; `LagWarning`, `max_lag` | 1,378 with a lag over 5 s | 936 such | 423 such | kept |
| 4. Uniform, replayable | Every batch is the documented draw. Chi-square for subsets, and for independence of nodes and of seeds, on 24,000 draws a run | 6,971 answers at old epochs | 11,634 such | 23,064 such, 6,774 at pins | kept |
| 5. Whole or an error | With two replicas gone, no answer touches their partition, errors name it, and other calls go on. Every error is documented and true | 142 refusals, 31 other answers, 25 other writes | 203, 49 and 71 | 110, 29 and 23 | kept, since finding 5 |
| 6. Atomic, ordered | Positions against epochs and real time. A key has one ack, also when sent twice at once, from another client or after a restart. Refused writes never appear | 3,550 repeated acks, 1,748 writes in doubt, 1,447 refused, 1,298 altered | 5,804, 6,204, 20,298 and 3,276; 13,429 writes to nodes under 0.1 s old | 2,948, 4,219, 12,002 and 1,707 | kept |
| 7. Layout never shows | One model, which knows no layout, judges every cluster and every kind of client | all answers | all answers | all answers | kept |
| 8. No amnesia | Promises 1 to 3 after old, empty and damaged disks; the traps | 26 traps | 24 traps | 11 traps | kept, since finding 1 |

| the documents also promise | verdict at `9eafccc` |
| --- | --- |
| With one faulty server no read fails, `lag` stays under 5 s, and no writer waits over 3 s | kept |
| When the leader fails, writes wait one or two seconds | kept, since finding 6: at most 1.5 s when it is killed, paused or cut off, 1.9 s when it flaps, and 0.3 s after SIGTERM |
| A read finds a node that another client has just created | kept, since finding 7 |
| Rewritten rows are exact at old and pinned epochs, through settling, folds, copies and restarts | kept |
| A call ends within half a second of its deadline | kept |
| With no catalog, reads go on | kept |
| Service resumes when one of two replicas returns. The cluster heals within a minute, and no server exits or panics | kept |
| A dead server is replaced; drain, join and removal work while serving | kept |
| An epoch lasts for the retention time, and a pinned one through folds and restarts; others expire | kept |
| Any server takes a gRPC write, and its `Failure` says truly whether anything was written | kept |
| A batch's fields and order; directed, merged and float16 graphs; NaNs come back | kept |
| Bad input and requests over a limit raise the documented error and write nothing | kept |
| Ctrl-C, threads, `fork` and pickling; arrays may be kept and changed | kept |
| A loader's ranks share the seeds, and it resumes exactly | kept |
| An export has each row and edge once; ingest writes each record once though it is killed | kept |
| A missing or wrong token, or one without the right, is `Unauthorized` | kept |

The last five rows come from about 250 probes a run, on a quiet cluster.

Around a fault, a write that names a missing node may raise `WriteInDoubt`, not `UnknownNode`. That is allowed, since another copy of it
may still be on its way. Sent again, it is refused or acknowledged.

## Not checked

- Any change to the code after `9eafccc`.
- Memory that is really short, and the limits of control groups. The audit only shows the servers a false `/proc/meminfo`.
- Which replica answered. Reads are spread over them, but no client can ask for each replica's copy of each row.
- That a copy yields to reads, copies of more than tens of megabytes, and clusters of more than six servers.
- Power loss. An acknowledgement depends on fsync's success, but not every byte was shown to be synced.
- Clock jumps, delay and random loss of packets, and separate machines.
- That a key lasts an hour; bounds on memory; overload; graphs beyond 80,000 nodes, or more than about 200 writes a second.
- The limits on a batch's nodes, edges and bytes, and on partitions.
- bfloat16, `shoal.torch`, bookmarks other than through ingest, and the alerts.
- Clusters of one or two servers, and the combinations that [faults.md](../docs/faults.md) says lose data.
