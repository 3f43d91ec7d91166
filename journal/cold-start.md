# Failed reads at a cold start

**The problem.** When 200 trainers started on 255 servers that had just started too, [17 and 26 reads](where-the-time-goes.md#the-full-size) ran out of their 5 s. A server answers six seconds after it has opened a replica, and reads from its disk whatever it has not loaded by then.

**How it was reproduced.** Sixteen servers on two cores each had a control group that allowed 1.5 MB/s and 2,000 reads a second from the disk, with 29 MB of rows to load. Eight trainers began as soon as the cluster was healthy, and ran for 31 s. Each row is one run.

| build | failed reads | batches |
| --- | --- | --- |
| before | 45 | 313 |
| loaders wait for loading servers and prefer loaded ones (a debug build) | 1 | 392 |
| also one turn at first | 0 | 410 |

The errors that were printed all named servers that were loading. Some said that a partition had no majority, though all its replicas were up.

**The decisions.**

- **A loader's batch is tried again for as long as a replica that it lacks says that it is loading.** That ends by itself. `graph.sample` still has only its own timeout.
- **A loading replica counts as sixteen times slower,** for three seconds after it has said so. Clients learn of it as they connect.
- **A server whose reads may need the disk gives a new job one turn,** and not one for each core. One batch can keep a disk busy, so more only make all of them late.
- **A process's first batch gets a second try,** since it opens connections and has an empty cache. The runs above had no failure of that kind, so its gain is not shown.

**A wrong guess.** At first a loader did not wait if the error was one of a missing majority. The one failure of the second row was such an error: two replicas were silent at their disks, and the third refused as overloaded.

| option | why not |
| --- | --- |
| A server answers only once its rows are loaded | *Reasoned about.* After a power cut, no read or write would work for minutes, though most need no row from disk. |
| The cluster is unhealthy while servers load | *Reasoned about.* Trainers do not look at that. |

It has not been run again on separate machines.

## Reads that draw from the whole history

[Those missed a deadline of 30 s](../benchmarks/history#shuffled-times-other-readers-and-faults) for the same reason: too many batches shared one disk. On a tenth of H with 280 MiB a server, four trainers read shuffled times for a minute, from a disk that was held to 2,200 reads a second.

| turns at first | batches/s | failed |
| --- | --- | --- |
| two on each server | 0.15 | 9 |
| one | 0.25 | 0 |

At 6,000 reads a second neither failed any. One batch that needs more than its timeout from the disk still fails, and the whole of H was not run again.
