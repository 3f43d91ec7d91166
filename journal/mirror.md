# A trainer's cache as a mirror of its partition

**The problem.** At 3 billion nodes no cache helps a shuffled batch as of a time, since nearly every row is another node's, or another day's. But one of 64 partitions on one day fits in a cache of 2%.
The cache of past rows could not keep it. It admitted low handles of all partitions alike, and named a version by its day, so each day began empty. Every hit also cost a question to a server, and a turn in a hash table.

**The decision.** There is no second cache, and no option. The cache of past rows changed in four ways.

- **A row is kept with the span of times for which it holds.** The servers now say where a version ends as well as where it starts. Nothing before the clock ever changes, so the span is cut off at the clock of the epoch that it was
  read at, and is then true at every epoch. A read as of a time before its own epoch's clock looks up its node and time, and asks nobody. That one rule covers late rows, feeds, pins and changes of the row step. Groups and histories have caches of their own, as before.
- **A node's set is its handle modulo a prime.** One partition's handles then fill the sets evenly, where a hash would overflow some and leave others empty. A node with more than two versions there overflows into a set by hash.
- **Room follows the batch.** A partition's part of the cache goes by the square of its part of the batch's rows. That gives the home partition 78% of it among 8 partitions and 87% among 64, and a shuffled batch equal parts.
- **Groups divide the cache by the square roots of their sizes.** Merchants have 1% of U's bytes and a quarter of a batch's rows.

Where a version is kept affects only the hits. So a host's trainers share one segment whatever their partitions and days, and agree on nothing.

**The result** is in [where the time of a batch goes](time-of-a-batch.md). On 1.2 million nodes with a cache of one partition, these are the bytes of a batch at home:

| | rows from the cache | MB |
| --- | --- | --- |
| `c32ce017`, shuffled, with 2% | 1% | 225 |
| `c32ce017`, at home on one day that never changes | 36% | 118 |
| now, at home, with a new day every 100 batches | 57% | 119 to 121 |
| the same, with a new day every 4 batches, from servers of `c32ce017`, which give no ends | 45% | 144 |

**So on a small graph the mirror saves no bytes that the old search did not.** There a batch has each home node several times, and the old code fetched each once. It paid for that with its CPU, and a large graph has no such repeats.
No run has had a partition so large that a batch touches only a small part of it. At full size a mirror of 47 million rows takes hundreds of batches to fill, and each first touch costs one more search on a server.

## Options

| option | why not |
| --- | --- |
| An array for one partition and one day, as in the prototype | *Reasoned about.* Each day begins empty. Trainers with other homes or days need segments of their own, whose sizes they would have to agree on. |
| Asking on each new day whether a row has changed | *Reasoned about.* It needs no change to the servers, but at full size a row is wanted less than once a day, so every hit would cost a search there. |
| Loading a whole partition ahead | *Reasoned about.* That is 12 GB for each trainer at full size, or 50 shuffled batches. It would pay in a long job, and may be the next step. |
| Four places in a set, with a short counter of writes in each | *Reasoned about.* It saves 11 bytes a row. A process that was frozen in a copy could then meet the same count again. |
| Taking 1, 1.5 or 2.5 times as many rows for hot as fit | 55, 57 and 58% came from the cache. We took 1.5, since each miss of a hot row costs a question. |

## Counting repeats only while that pays

Nodes above the low handles are hot if a batch has them several times. The client now adds up what that count saved and what it cost, by fixed prices from a profile, and after a loss tries it in only one batch of 16.
Shuffled U8 then has 221 MB, where the old code had 225 and the smaller requests alone should have left about 212. At home it is on the edge for accounts: 131,000 rows were asked about to save 63,000.
In the run with fewer low handles, where it paid more clearly, a batch had 107 MB in place of 120.
But counting always took 256 ms of the trainer's CPU against about 180, once each on a busy machine. So a question is now priced at 300 ns and not 150.
The prices are those of CPU. A cluster whose links are the limit would rather count always, and nothing tells the client so yet.

## Wrong guesses

- We first prefetched each set 16 rows ahead, within the loop that copies. Then we prefetched 64 sets in a bare loop, which was worse: the processor drops such prefetches, and a hit took 110 to 140 ns.
  `prefetch_all`, which also reads each line, gave 66 to 90 in the same probe on a busy machine. For the rows themselves it gained nothing.
- We expected the end of a version to equal the model's at every epoch. A sealed version ends where a row of a *later* epoch begins. That is never before the reader's clock, so the test compares the two up to the clock.
- Scores used to fall by one for each newcomer that failed, from up to 512. Yesterday's popular rows would have kept their places for hundreds of batches. They now halve, from up to 64, and a new version takes the place of the one before it.
