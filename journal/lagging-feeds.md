# Training while a feed lags

**The problem.** With one of four feeds 4 s behind, live batches fell to under a third of their rate, and after a stop of 10 s the kernel killed servers ([the bug](bugs/lagging_feed_stalls_the_trainers.md)).
Each epoch's first read sorted all the entries that [waited for the clock](waiting.md), and nearly every live batch has an epoch of its own.

**The decision.** Each table has one index of what waits, which is updated as epochs are applied and serves all of them (`graph/src/time/index.rs`). Entries, rows, creations and dates share it, and the code for their runs (`runs.rs`).

**The result.** With a feed stopped for a minute no batch fails, and no server outgrows its memory. Whether trainers keep 90% of their rate at a lag of 4 s is **not shown**: see the last section.

## The index

An epoch's items are those of its own and earlier runs that are later than its clock. So a sorted array of (slot, time, run, place) answers for every epoch, with two comparisons. The question was how to keep it sorted.

| option | why, or why not |
| --- | --- |
| A persistent tree or hash map, as rows had. | Each epoch touches most of its leaves, so copying paths costs hundreds of nanoseconds an entry. Its searches took 39% of the servers' time. |
| A chain for each slot, with an atomic head. | The cheapest to add to, but a draw from a hub needs the k-th of half a million entries in hundreds of runs. |
| Immutable pages of slots, copied when touched. | An epoch of 2,000 entries touches 72% of pages of 64 slots. |
| **A few immutable sorted levels.** | Readers need no lock and nothing is unsafe. Each pointer is copied about eight times. |

The second and third were rejected on paper. A hub's entries are not copied by a read: it describes them as stretches of the levels, and skips 256 pointers at a time where none or all are of later epochs (`view/ahead.rs`).

## What each change gained

`cargo bench -p shoal-graph --bench lagging` has one replica of 100,000 nodes, with 240,000 entries or 12,000 rows waiting. The figures are nanoseconds with the feed level / behind, and reads are four epochs old.
The machine had three times as many busy threads as cores, and one program's runs differed by up to 25%. So compare each pair, and distrust small steps.

| change | apply an entry | draw from a list | read a row |
| --- | --- | --- | --- |
| before. Each read here is its epoch's first, and so sorts | 266 / 253 | 250 / 6,172 | 103 / 575 |
| one index, with two live levels | 240 / 414 | 126 / 259 | 65 / 106 |
| prefetch the picked entries | | 130 / 245 | |
| search a level for a whole block, with fewer branches | | 116 / 214 | |
| prefetch rows, and pass the stored ones on without a call through a pointer | | | 38 / 61 |
| sort integers, and build buckets without reading them back: no gain | 212 / 396 | | |
| three live levels | 204 / 297 | 112 / 215 | |
| merge without branches, and prefetch a bucket's middle: no gain | 203 / 309 | 109 / 206 | 37 / 63 |
| look up each row once, and not twice | 206 / 306 | 109 / 206 | 31 / 49 |
| huge pages for the whole heap, which was not kept | 195 / 261 | 107 / 186 | 29 / 44 |

So a lag still doubles the cost of the draw itself, mostly in cache misses. With features, the draw is a small part of a batch.

## Where the bottleneck went

These come from three servers of 1,800 MiB that rows fill, with 200,000 edges a second, half of them to one hub, and 24 trainers.

**Checkpoints.** I guessed that the index was enough. During the stop it was, but when the feed returned, batches fell to 3 a second and failed. A checkpoint moves what the clock has reached to the disk, so each batch
that it overtook *recalled* its epoch, which indexes all that waited again. That took so long that the next checkpoint overtook the next batches. Sorting took 16% of the servers' time.

| option | why, or why not |
| --- | --- |
| Cache the tables from before the checkpoint, if they fit. | Built first. On a full server they never fit, and the figures above are with it. |
| Recall only the moved pieces. | Each live batch would still read files, and 24 of them would not fit in the cache. |
| Move to disk only what is some seconds old. | It changes the files. |
| **Forget later than the move** (`replica/lingering.rs`). | No second index. It is charged as memory that will be freed, and lasts six seconds at most. |

The sorting left the profile, but the rate rose only to 5 or 10 a second, and batches still failed.

**Sealed lists.** They also failed without any feeds, which showed the last cause. The server gave its memory to the newest rows before the newest sealed lists, so once lists were sealed, nearly every draw read the disk.
Now the smaller of the two comes first (`server/src/budget/division.rs`). Batches ran at 19 to 45 a second while the feed caught up, and none failed. These trainers read no features. What the change costs or gains
trainers that do, on a server that holds neither rows nor lists whole, was not measured.

What remains in that profile is compaction: checking the tails (`LiveStripe::is_intact`) takes 6 to 10% of the servers' time, with feeds or without.

## The trainers' rate

Five servers and eight trainers with features shared four busy cores. Level and lagging feeds took turns, and each figure is a lagging window of 8 s over the mean of the level ones beside it.

| feeds write | before | now |
| --- | --- | --- |
| 200,000 edges a second | 0.29 | 0.78, 0.95, 1.35 |
| 20,000 rows a second | | 0.95, 0.85, 1.84 |

Other work took up to half of those cores, and compaction comes and goes, so the noise is larger than the effect. By the profiles, the index took about 16% of the servers' time with edges behind, and I estimate 5% with them level.
That suggests 85 to 90%. `shoal bench --feeds` on an idle machine would settle it.

## What `shoal check` found

Its new faults `feed-lags` and `feed-stops` broke three promises on the first seed with types, and did so with the earlier servers too. The oracle was wrong: it kept the zeros that a node began with at the time of its first creation,
where they hid the earlier row of a slower feed. Level feeds had never been far enough apart for that. The same record has no violation with the oracle corrected.
