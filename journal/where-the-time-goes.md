# Where the time goes on separate machines

**The question.** No single machine holds the user's graph, and no typed or timed batch had crossed a network. What bounds the import and the batch when every server's memory is needed: the cores, the links, or waiting for others?
The smallest cluster that answers it has an eighth of the graph on an eighth of the machines, so that each machine carries what it would at full size.

## An eighth of the full size, before any speed work

The code is that of c32ce017. There were 32 servers and an importer, each on a virtual machine of four cores and 16 GiB, with three replicas and TLS. The trainers ran beside the servers, and 200,000 edges were written each second.
These machines' network is a tunnel that runs on their own cores. [usage.py](../benchmarks/full-size/usage.py) sampled every machine twice a second. Each figure is from one run.

- **F/8** has 375 million nodes with 128 features of 8 bits, and 5 billion edges. It fills 10.8 GB of each server.
- **U8** has 44 million nodes of three types and 880 million timed edges, with four feeds, of which one lags by 4 s.

In the shares of the cores' time, *computing* is Shoal's own code. *Sending* is the tunnel, and the kernel on Shoal's behalf, which also counts its work on files and page faults. *Stolen* is what the hypervisor gave to others.
The limit of a batch is its bytes at the 7.1 GB/s that bare TCP moved among these machines in 8 s. That of an import is a network that moves each record once to its partition and each file to two more replicas, with no partitioner.

| phase | took | limit | half, 90% and the last had finished | computing, sending, on disk, stolen, idle (%) | why the last were last, or what the idle waited for |
| --- | --- | --- | --- | --- | --- |
| **import F/8** | **302 s** | 45 s | | | |
| reading | 22 s | | 14.5, 17.4, 22.5 s | 43, 36, 1, 2, 19 for edges | One slow machine, with 1.08 times the median's CPU time |
| sorting | 60 s | | 42, 49, 60 s | 49, 24, 0, 9, 18 | The same machine |
| clustering, in 16 rounds | 48 s | | 30, 37, 48 s | 24, 28, 1, 9, 39 | Each round waits for the slowest, and each task for what it fetches |
| refining, in 16 rounds | 26 s | | 17, 21, 26 s | 33, 23, 0, 7, 38 | The same |
| building and sending | 85 s | 30 s | 70, 81, 85 s | 13, 34, 3, 6, 44 | A machine has one task, which fetches, builds and sends in turn |
| **import U8** | **316 s** | 30 s | | | 82 s passed before the first stage, probably while the generator counted its edges on the importer |
| building and sending | 146 s | 25 s | 84, 118, 146 s | 11, 25, 1, 10, 54 | One task again. The last had 1.26 times the median's CPU time |
| **F/8, 25 trainers** | **135 a second** | 141 | a batch takes 348 ms, and the slowest 1% 657 | 24, 35, 0, 9, 32 | Two batches in flight for each trainer |
| with a barrier | 91 a second | 141 | trainers' means: 278, 319, 478 ms | 18, 26, 0, 8, 48 | The slowest trainer's machine. The busiest lost 38% of its time to the hypervisor |
| **F/8, 100 trainers** | **162 a second** | 146 | 1,194 and 1,769 ms | 32, 41, 0, 13, 14 | The links. A trainer's own server needs none, so the limit is passed |
| with a server killed | 160 a second | 146 | 1,191 and 1,680 ms | 32, 40, 0, 13, 15 | |
| **U8, 25 trainers** | **22.2 a second** | 27.5 | 2,119 and 3,629 ms | 26, 33, 0, 19, 22 | The busiest machine lost 56% of its time to the hypervisor |
| with a barrier | 18.7 a second | 27.5 | trainers' means: 1,651, 2,112, 2,299 ms | 23, 30, 0, 14, 32 | |
| without writes | 24.3 a second | 27.4 | 1,909 and 3,119 ms | not recorded | |

A write was acknowledged within 214 ms at p99 beside 25 trainers, 475 ms beside 100, and 1,009 ms on U8. One read failed, of about 24,000: it took 5.3 s at the cold start of 100 trainers, which is four times the load that the size calls for.

**What it says.**

- Batches are at the limit of these links, so on such machines only fewer bytes help. A batch of F has 49 MB, and a cache of 0.5% already saves a quarter of its rows. One of U8 has 258 MB, and its cache of 2% saves 2%.
  On the user's links of 200 Gbit/s the cores bind first: U8 took 1,550 ms of the servers' CPU here, and 480 ms of the trainer's.
- The import mostly waits. Its tails add up to 42 s of the 302, and its cores are idle for a third of the rest. Overlapping a task's fetching, building and sending comes first, and then fewer rounds.
- Half a minute after a cold start, a server of U8 still spent more time loading old rows, and clearing pages for them, than answering reads.

## The full size

**The question.** At an eighth, a batch makes 96 calls and a write has 32 parts. Do the import, the batch and the write still run at the limit of the links with eight times the machines, or does something grow with their number?

**The rehearsal** was repeated with b7b871ad, which fetches ahead while it builds. On slower machines the import took 435 s, of which building took 72, 104 and 171 s. 25 trainers got 107 batches a second, also through a kill, and no read failed. So we went on.

**F** has 3 billion nodes and 40 billion edges. It ran once, with b7b871ad, on 255 such machines. Its limits assume that each of them moves 222 MB/s, as each of the 32 did. The test of bare TCP among all 255 was too short to set up its connections, and gave nothing usable.

| phase | took | limit | half, 90% and the last had finished | computing, sending, on disk, stolen, idle (%) | why the last were last, or what the idle waited for |
| --- | --- | --- | --- | --- | --- |
| **import** | **1,531 s** | 45 s | 619, 847, 1,498 s, summed over 137 stages | | Five machines were last in 93 stages. In a stage the slowest takes 2 to 5 times the median's CPU time, stolen time included |
| reading edges | 34 s | | 17, 23, 34 s | 44, 27, 0, 4, 24 | |
| sorting | 134 s | | 52, 75, 134 s | 39, 22, 0, 11, 29 | |
| clustering, in 24 rounds | 210 s | | 85, 113, 210 s | 19, 22, 0, 12, 47 | A task waits for its fetches for 60% of its time |
| refining, in 96 rounds | 659 s | | 284, 361, 659 s | 21, 19, 0, 12, 49 | It never settled, and made all 24 passes. At an eighth it made four |
| building and sending | 268 s | 30 s | 97, 161, 268 s | 8, 25, 1, 13, 53 | One task for each machine, which no other can take |
| **200 trainers** | **379 a second** | 900 | a batch takes 956 ms, and the slowest 1% 2,473. Trainers' means: 1,008, 1,433, 3,495 ms | 16, 28, 0, 19, 38 | Each round of a batch waits for the slowest of about 100 servers. The busiest machine lost 48% of its time |
| with a server killed | 412 a second | 920 | 853 and 2,445 ms | 16, 28, 0, 17, 40 | Caches were warmer, and the calls had fallen from 389 to 283 |
| with a barrier | 160 a second | 920 | trainers' means: 926, 1,330, 2,433 ms | 6, 14, 0, 11, 69 | The slowest trainer, whose machine lost 59% of its time |
| without writes, from a cold start | 372 a second | 860 | 945 and 2,557 ms | 16, 28, 0, 17, 40 | |

Writes were acknowledged within 0.6 s at p99, and cost the trainers nothing that showed. No read failed through the kill.
But 17 of 30,335 failed at the cold start, and 26 in the run without writes. All were due in the first 26 s, and ran out of their 5 s, some on servers that were still loading rows.
A thousand batches of the two runs, drawn afterwards, were right, and so were 200 of the second rehearsal. Those of the first table were not checked.
The partitioner cut 47% of the edges, against 29% at an eighth.

**What it says.** The guess was that the calls of a batch and the parts of a write would bind. Neither did: the cores were idle for two fifths of the time. What grows with the number of machines is the chance that one of them is slow.

- **The import is its tail and its barriers.** Had every stage ended with its median worker, it would have taken 650 s, and 410 s with four passes of refining. So refining must settle, and others must take or repeat a slow worker's tasks.
- **A batch is latency.** 400 batches in flight, at a second each, give 400 a second. More in flight would fill the links, as 100 trainers did at an eighth, but would not help a barrier. That needs `balance=True`, which was not run.
- **The cold start** has every trainer open 255 connections and fill its cache, while servers load rows. A first batch needs more than an ordinary one's time.

The run cost twice what was planned, because of the refining, so none of this has been tried again at that size.

## The user's batch on 64 machines

**The question.** U8 has run on 32 machines with 25 trainers, unchecked, and only shuffled. The target has 200 trainers on 64 servers, at home with cursors, at a barrier and beside scoring.
One machine cannot show what a batch costs when it has 64 partitions and each round waits for the slowest of 64 machines, nor what four feeds with one call each can write through such a crowd, nor what the loss of 16 servers does to both.
So what do 200 trainers get on L, and does `shoal plan` know it? The target's own counts are the smallest that answer this. A rehearsal has an eighth of everything.

### The rehearsal

The code is e027503d, built without LTO. Eight machines of four cores held 6.9 million nodes and 138 million edges, beside 25 trainers, and took 25,000 edges a second from four feeds.
Each row is 45 s of one run. Bare TCP moved 250 MB/s out of each machine. The limit is the rate at which a row's batches would send that much, less any servers that are down.

| phase | batches/s | limit | typical batch and slowest 1%, s | trainers' means: half, 90%, last, s | computing, sending, on disk, stolen, idle (%) | why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| shuffled, in four runs | 12.2, 11.6, 13.0, 13.7 | 12.5 | 3.9, 5.7 | 3.9, 4.8, 4.8 | 31, 39, 0, 19, 11 | One machine lost 44% of its time to the hypervisor |
| with a barrier | 10.6 | 12.1 | 3.1, 5.6 | 3.2, 4.0, 4.1 | 27, 36, 0, 13, 22 | The same |
| balanced | 14.5 | 12.6 | 2.9, 3.6 | 2.9, 2.9, 2.9 | 33, 44, 0, 11, 11 | |
| at home with four cursors | 18.8 | 21.5 | 2.5, 3.6 | 2.6, 2.9, 3.0 | 42, 40, 0, 14, 4 | The cores |
| with a barrier | 16.7 | 20.5 | 2.3, 3.4 | 2.3, 2.6, 2.6 | 38, 37, 0, 12, 13 | |
| beside 125 payments a second | 12.0 | 12.0 | 3.8, 5.8 | 3.9, 4.5, 4.7 | 35, 43, 0, 15, 8 | |
| a zone of two servers paused | 9.6 | 7.9 | 4.7, 7.3 | 4.9, 5.6, 6.4 | 28, 40, 0, 14, 19 | |
| a zone killed | 8.1, 8.4 | 7.7 | 5.6, 10.9 | 6.5, 8.1, 8.7 | 23, 34, 0, 17, 25 | One server sent 1.5 times the mean of those left |

The limit is passed in places, since bare TCP pays for sending and receiving on the same cores, and was measured once.

A random 30 batches of each of the seven runs were right, and so was every scored payment.

**Scoring collapsed once.** Alone, 1,257 payments a second took 21 ms, and 62 at p99. Then the trainers started beside them: 88% of the payments failed, the trainers made 5.2 batches a second, one of their reads failed, and writes took 10 s.
On the slowest machine the process that carries the network had 2% of the cores, where it usually has 28%. We guessed that the servers' urgent threads, at a nice value of -10, had crowded it out.

### The 64 machines

[The benchmarks](../benchmarks/full-size#the-fraud-models-batch) have the set-up, the writes and the failed reads. The limit is a batch's bytes at the rehearsal's 250 MB/s for each live server.
Bare TCP among the 64 moved only 161 MB/s each, since it takes equal shares from every machine and so waits for the slowest. Batches choose among three replicas, and moved 231.

| phase | batches/s | limit | typical batch and slowest 1%, s | trainers' means: half, 90%, last, s | computing, sending, on disk, stolen, idle (%) | why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| shuffled | 59.4 | 64 | 6.3, 12.1 | 6.5, 8.1, 12.7 | 27, 43, 0, 14, 16 | Slow machines. The busiest could send only 17 MB/s |
| with a barrier | 22.8 | 64 | 6.4, 14.5 | 6.1, 9.3, 15.7 | 14, 24, 0, 13, 49 | All wait for those. The busiest lost 52% of its time to the hypervisor |
| balanced | 34.2 | 64 | 3.9, 10.4 | 4.4, 6.4, 10.1 | 18, 30, 0, 13, 38 | The same. It had only about 15 steps in which to settle |
| at home with four cursors | 89.8 | 103 | 4.2, 7.9 | 4.3, 5.2, 10.3 | 38, 40, 0, 15, 7 | Slow machines |
| with a barrier | 35.5 | 101 | 3.7, 9.3 | 3.8, 5.5, 10.0 | 18, 22, 0, 9, 50 | The busiest lost 56% |
| at half load | 31.1 | 64 | 2.8, 7.2 | 2.9, 4.5, 9.4 | 17, 30, 0, 13, 40 | The slowest trainer was still at its limit |
| a zone paused | 45.7 | 48 | 7.2, 16.6 | 8.0, 11.0, 17.6 | 24, 39, 0, 14, 23 | Some partitions had only a slow replica to spare. There were 20 hedges a batch, and 5 before |
| a zone killed | 43.0 | 48 | 7.8, 16.9 | 8.7, 12.5, 15.8 | 23, 37, 0, 17, 22 | The same, with 38 hedges |
| beside 1,000 payments a second | 15.6 | 64 | 11.2, 19.9 | 9.8, 18.1, 19.9 | 23, 38, 0, 13, 26 | Several servers were silent for 5 to 15 s, so partitions had no majority |
| those payments alone | | | 0.082, 0.246 | | 13, 20, 1, 13, 54 | The servers used 48 cores, with the writes |

The import took 290 s against a limit of about 20. 95 s passed on the importer before the first stage. Building and sending had half, 90% and all of the workers finished after 47, 75 and 122 s, with the cores 53% idle. The last had 4.3 times the median's CPU time, stolen time included.

**What it says.**

- **Free-running trainers are within 15% of the links, also without a zone.** 246 calls a batch did not bind. Only fewer bytes would help, and home seeds take off 37%.
- **A barrier keeps two fifths of the rate,** where eight machines kept 87%. Outside the runs with scoring, the slowest trainer was always one of ranks 100 to 102, 166, or 184 to 186. A trainer's own machine is the one thing that hedging cannot avoid. Balancing gave 1.5 times.
- **The feeds do not keep up on full links.** A feed has one call in flight, and the benchmark's carries at most a second of records. Each has a part for all 64 partitions, and waits for the second fastest replica of the slowest one, behind the batches in its queues.
  Once that takes over a second, the feed falls behind. With a zone down there is no replica to spare. Larger calls or more feeds should keep up, but neither was tried. Beside the scorers alone a write took 336 ms.
- **Scoring beside saturating trainers collapses, and our guess was wrong.** We restarted the servers without the right to raise their priority, and it collapsed again: 88% failed. This time it had not recovered 30 s after the trainers had stopped.
  The servers' CPU for each batch rose from 1.0 s to 3.3 and 4.9, and scorers' TLS handshakes timed out. The scorers had a timeout of 20 s and no limit on their calls in flight.
  So the likely cause is work on samples that wait too long to be of use, and the connections that they open. It was not traced. An eighth of the load on an eighth of the machines did no harm, so it grows with the partitions that a sample touches.
- **The cold start** cost 27 failed reads, all of which were due in the first 22 s.

**Not done.** The oracle took 19 minutes and all of 64 GB to build, mostly on one thread. We had guessed five from the rehearsal, and stopped it before it had recomputed its sample.
The first test of bare TCP failed, because its sources ended before the slowest pullers had. It held up the next run for two minutes. 10,000 payments a second were not tried on the 64, since 1,000 took a fifth of the cores.
