# An independent audit

It was made from the documents and the public interface alone: the `shoal` command and the Python package. It has a
recorder, a model of the graph and a checker of its own, in [audit/](../audit). To repeat it, in about three minutes:

```sh
make build && .venv/bin/pip install pyarrow scipy
.venv/bin/python audit/run.py --seed 1      # --only traps --faults trap:wipe runs one fault
```

It needs Linux with iproute2, util-linux and strace, and was run as root.

**Audited:** `f2a60ab` with seeds 1 and 2, and `8de30c1` with seed 3, in the `dev` profile. The audit grew between those
runs, and no check was loosened. The machine's load average was 130 to 300, on 32 cores.

## Findings

1. **After the trap, answers lack the trapped write.** C is cut off, A and B acknowledge a write, A dies, B returns
   with an old or empty disk, and C is reconnected. Reads of the partition are rightly refused while it has no majority.
   But in the first moments after it has one again, a client that has seen nothing is answered at C's old epoch, sometimes
   after other clients have read the new one. The bytes are right for that epoch and `lag` is true (5 to 15 s), so
   promises 2 and 3 hold. What is broken is [checking.md](../docs/checking.md)'s rule that in a trap no answer lacks a write
   that its partition had acknowledged. It was seen in 131 answers: in 1 trap of 8 at first, and in 18 of 18 once twelve
   new clients were kept waiting. It shows on three and on five servers, and in the catalog's trap. **Open at `8de30c1`.**
   Fixed since, by `0e11cc3` and `b3cd08f`: see [checker.md](checker.md#the-end-of-a-trap).
2. **A client writes into another graph.** If a new cluster and import take the addresses of the old, a client of the old
   one has its reads refused, but its writes are acknowledged: in epoch 2, after it had seen epoch 41. **Open at `8de30c1`.**
3. A key sent again with other contents gave `UnknownNode`, not `InvalidArgument`, if those named an unknown node. And
   there was no `shoal export`. Both were seen at `f2a60ab`, and neither at `8de30c1`.

No answer had a wrong byte, no acknowledged write was lost, and no `lag` was false. No limit on time was missed.

## The method

Seven clusters of three to six servers run at once, each with ten client processes: three that write and read on two
threads, readers with a private, a tiny and a shared cache, a same-host reader, a loader, a reader of old and pinned
epochs, and one that is a new client for every two calls. The graphs are undirected or directed, keep or merge repeats, and
have float32 or float16 rows of arbitrary bits, on two to eight partitions. One cluster uses TLS and tokens.

The 163 faults were:

- **Processes:** kill, SIGTERM, long and short pauses, the restart of all, and two replicas killed, paused or cut off.
- **Disks:** wipe, rollback by a copy and in place, bit flips and truncation while stopped and while running, a full disk,
  and every fsync failing at two replicas. Also a flood of writes until a fold.
- **The network,** with packets dropped between namespaces: both ways, one way, from servers or clients alone, flapping,
  the leader in a minority, no catalog, and storms.
- **Traps:** a partition's, the catalog's, and the replacement of the only two holders of a write.
- **The roster:** replacement by timer and by command, drain, join and removal.
- **Clients:** users of the shared cache and same-host readers, frozen and killed.

Many of those that hit one server hit the catalog's leader. The checker applies the acknowledged writes to its model in the
order of their positions, and computes every answer again. Each run corrupts a true record in 13 ways, such as a wrong row, another draw,
a write applied twice and a false lag. The checker noticed all 13, with seeds 2 and 3.

## The promises

| promise | how it was checked | counts | verdict |
| --- | --- | --- | --- |
| 1. Durable | The whole graph is read at the end. No write is acknowledged while two of its replicas are gone or cannot sync, or with no catalog | 26,100 writes | kept |
| 2. One epoch | Every answer against the model. Rows that a client holds are looked at again later. No write joins an epoch that was already read | 112,732 answers, 66,811 over 256 KiB, 22 million rows from caches | kept |
| 3. Forward only | Each client's epochs and acks, across threads and in loaders; `min_epoch` | all answers | kept within one graph: finding 2 |
| 3. Fresh | No write acknowledged longer ago than `lag` is missing; `LagWarning`, `max_lag` | all but snapshots; 1,378 with a lag over 5 s | kept |
| 4. Uniform, replayable | Every batch is the documented draw. Chi-square for subsets, and for independence of nodes and of seeds | 6,971 answers at old epochs; 24,000 draws a run | kept |
| 5. Whole or an error | With two replicas gone, no answer touches their partition, errors name it, and other calls go on. Every error is documented and true | 142 refusals, 31 other answers, 25 other writes | kept |
| 6. Atomic, ordered | Positions against epochs and real time. A key has one ack, also when sent at once twice, from another client or after a restart. Refused writes never appear | 3,550 repeated acks, 1,748 writes in doubt, 1,447 refused, 1,298 altered | kept; finding 3 |
| 7. Layout never shows | One model, which knows no layout, judges every cluster and every kind of client | all answers | kept |
| 8. No amnesia | Promises 1 to 3 after old, empty and damaged disks; the traps | 26 traps | nothing was forgotten, but finding 1 |

| the documents also promise | verdict |
| --- | --- |
| With one faulty server no read fails, `lag` stays under 5 s, and the cluster acknowledges writes again within 3 s | kept |
| A call ends within half a second of its deadline | kept |
| With no catalog, reads go on | kept |
| Service resumes when one of two replicas returns. The cluster heals within a minute, and no server exits or panics | kept |
| A dead server is replaced; drain, join and removal work while serving | kept |
| An epoch lasts for the retention time, and a pinned one through folds and restarts; others expire | kept |
| A batch's fields and order; directed, merged and float16 graphs; NaNs come back | kept |
| Bad input and requests over a limit raise the documented error and write nothing | kept |
| Ctrl-C, threads, `fork` and pickling; arrays may be kept and changed | kept |
| A loader's ranks share the seeds, and it resumes exactly | kept |
| An export has each row and edge once; ingest writes each record once though it is killed | kept |
| A missing or wrong token, or one without the right, is `Unauthorized` | kept |

The last five rows come from up to 253 probes on a quiet cluster. Export, ingest and tokens were probed at `8de30c1` alone.

## Not checked

- Power loss. An acknowledgement depends on fsync's success, but not every byte was shown to be synced.
- Clock jumps, delay and random loss of packets, and separate machines.
- That a key lasts an hour; bounds on memory; overload; graphs beyond a few thousand nodes under faults.
- The limits on a batch's nodes, edges and bytes, and on partitions.
- bfloat16, `shoal.torch`, writing through gRPC directly, bookmarks other than through ingest, and the alerts.
- Clusters of one or two servers, and the combinations that [faults.md](../docs/faults.md) says lose data.
