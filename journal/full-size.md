# What showed only at full size

**The problem.** With 64 servers and 200 trainers, two thirds of the writes fell behind, and batches timed out when a server came back.

**The decision.** Give the threads that handle writes priority over readers, and restart a read only if it cannot do without the server that came back.

**The result.** All 200,000 edges a second were acknowledged. At half the size, the p99 during a rebuild fell from 2.8 s to 1.6 s.

## Background

64 servers of two cores, 200 trainers of one, and L. The final figures are in `git show f4dec0a:benchmarks/first-full-size/README.md`. Those
here are single short runs whose batches were not checked. 64 servers on one machine, and 16 on separate ones, had shown none of this.

## The writes fell behind

The first run made 179 batches/s and had no number: 66,000 of the 200,000 edges a second were acknowledged. Alone, a write took
83 ms. Under the reads it took 1.5 s.

| guess | what we did | edges/s |
| --- | --- | --- |
| Writes queue behind rows in the network. | A [window](stragglers.md#a-window) in the client. The round trip fell from 49 ms to 11. | 60,000 to 114,000 |
| The gateway keeps changing, and its links are cold. | It [stays on the leader](write-cost.md). | 80,000 to 102,000 |
| The write path's threads do not get a core. | Readers are nicer, a gateway's writes weigh more in the load that it reports, and the bench may have 200 writes in flight. | **200,000** |

The first two guesses were true, and were not the cause. We should have timed each step before changing anything. When we did, the
look-up, the store and the commit each took 300 ms on a 13 ms round trip. The scheduler's own accounts then showed a gateway's threads
running 14% of the time and waiting for a core 180% of it. Shares are by the thread. One reader was given a third of the runtime's share,
but twenty readers had nearly seven times it. The leader also kept losing its majority, for the same reason.

The last row is three changes at once, and one of them is to the bench. It had allowed 50 writes in flight, so any wait over half a second
looked like a lack of throughput. It still gives a run no number if a second's worth of writes is outstanding. The final runs acknowledge
in 415 ms at the median, so they would have been near that old limit, and perhaps over it.

Niceness has a cost. It also counts against other programs, and at 14 a trainer that fills a laptop would leave its own server's readers a
twentieth of a core. So a reader's niceness rises from 5 to 14 with the number of readers for each core. Reasoned about and not built: a
fixed pool of reading threads, which would settle this for good, and needs sockets that do not block.

## Machines went away

Half an hour into the first cluster its machines began to be taken from us, about one a minute. The servers that we replaced came back with empty disks and
caught up by themselves. Two things gave way. The bench stopped at the loss of any trainer, and now goes on. And clients kept returning
to silent servers ([stragglers.md](stragglers.md)). With up to five servers gone the cluster made 148 batches/s. The figures are from a
second cluster.

## A returning server cost a whole batch

In the run with faults, 18 batches passed their 5 s deadline where none should, in the seconds when rebuilt or restarted replicas began to
serve. A read that hears from a server which started after its epoch was begun again at a newer one, which is the guard against the end of
[a trap](checker.md). At full load a batch takes 1.8 s, and some took twice that and more. The guard is needed only if that server's word makes up a
majority, and `8c84e91` asks just that. We inferred the cause from the timing, and **did not run the fix at full size**. It should spare
four batches in five.

For the rest, the read now asks the replicas that have not spoken, in one small round, before it gives up. The rule for handing a batch over is
the same: a majority of every partition, without the server that returned. So this can only add witnesses. The round ends as soon as a replica that it
needs is late, refuses, or turns out to have returned too, and then the read begins again as before. That costs one hedge's delay at the end of a real trap, and never over half a second.
In `a_read_does_not_begin_again_for_a_server_that_it_can_do_without`, 8 reads of 12 began again before, and none does now. This too was not run at full size.
At half the size (`git show f4dec0a:benchmarks/half-size/README.md`), the two changes took the p99 during a rebuild from 2.8 s to 1.6, and the worst batch from 4.8 s to 2.3.

## Where the time goes

A server's two cores, in percent of one: 39 in user code, 63 in the kernel, 32 in soft interrupts, 22 taken by the host, and 44 idle. From outside, the busiest were at 99%. So the network's cost on the servers is the bottleneck, and trainers
are half idle.

That is why the same cores do twice as well as 64 hosts that each have a server and three trainers. Every core can then do either
job, the caches pool, and with home seeds a third fewer bytes leave a host. We had thought 400 batches/s doubtful, from a probe in which a
machine moved no more than 500 MB/s whatever its cores. These moved that much each way at once.

Not built: trainers serving each other's cached rows. Together they cache four times the graph, and their idle half would take load from the
servers. But a trainer can be killed at any time, and would have to be trusted with others' batches.

## The second time

After the read path and the storage were rebuilt, both versions ran on the same machines, with TLS and cold starts ([results](../benchmarks/full-size)). No read failed without a fault, where the
first version lost up to 7 a run. With trainers apart the new code made 1.24 times the batches. **Beside servers it made no more than the old code,** against a target of 1.3 times.

We had expected a better balance and fewer calls to give most of that. Calls did fall from 183 to 126 a batch, and the busiest server from 1.27 times the mean to 1.2, and it changed nothing. What
decides the rate there is bytes alone:

| beside servers | MB a batch | batches/s | GB/s |
| --- | --- | --- | --- |
| shuffled seeds | 81.1 | 366 | 29.7 |
| home seeds | 42.3 | 678 | 28.7 |
| home seeds, the first version | 42.2 | 686 | 28.9 |
| seeds by community | 36.3 | 768 | 27.9 |
| home seeds, 16-bit rows | 20.4 | 1,260 | 25.7 |

Each machine moves about 450 MB/s in each direction. Shoal's own processes use 100 of the 320 cores, while the machines as a whole were 88% busy, so most of the CPU goes to their network. 850 batches/s
would therefore need 34 MB a batch, and 1,000 would need 28.

[The replay](communities.md#what-it-saves) says that a host must fetch 36 MB of rows for a home batch even without writes, and 32 by community. Ids, neighbors, requests and rewritten rows add 4 to 6 MB. A cache that looks ahead
[saves 2 MB](cache.md#a-cache-that-knows-the-coming-batches), and only on a pinned epoch. What is left to try, none of it measured:

- A larger cache. The workload allows a server a quarter more memory for halos, or for a cache in their place, and these runs did not use it.
- Owners that sum the last hop, which changes what the trainer gets, as 16-bit rows do.

The slowest 1% at half load was 622 ms, against 369 ms for the first version on other machines and without TLS. The two were not run side by side at half load, so we do not know whether that is a loss.

Three runs were lost to our own mistakes. The machines' script let one run's servers wait for the next run's conductor, which cost four minutes and one trainer's log. The import for 256 servers was
stopped too early. And `shoal bench --timed` refuses a graph that has a window, which we learned only on the machines.
