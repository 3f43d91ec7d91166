# The cache of hot rows

**The problem.** Most of a batch's cost is the rows that cross the network, and a trainer may cache 2% of them.
**The decision.** One cache for each host, in shared memory. It ranks rows by their row numbers, and servers tell it which rows changed.
**The result.** It fetches within 2 to 3 MB a batch of what an ideal cache would, and recovers 80% of its hits within five batches when the seeds move.

## The problem

Between small machines a batch costs its trainer about 240 ms of a core in the network and 40 ms in
everything else, so the only gain that matters is fewer bytes. A cache may hold 2% of the rows. An ideal
one saves 22% of the bytes on M and 35% on L. Four things make it hard:

- the hottest rows are also the ones rewritten most, and a batch must be exact at its epoch;
- a trainer on one core gets about a batch a second, and has 60 s to warm up, but a row at the cache's
  margin is in one batch of twenty or thirty. Counting cannot rank such rows in time;
- trainers on a host share it, and any of them may be killed or frozen at any instruction;
- on `flat` it cannot help, and must not hurt.

## What to keep

| option | why not |
| --- | --- |
| LRU or CLOCK | One batch is a third of L's cache and four times M's, and most of it is never seen again. |
| TinyLFU | At 500,000 look-ups a batch, a sketch quiet enough to tell 2 reads from 1 over 60 batches is about 6% of the budget, and still has only 2 reads to go on. |
| the top rows by degree, fixed | As good as counting for shuffled seeds, and worse for home seeds (64 MB against 52). It cannot follow a change. |
| whole blocks of rows, by the block's count | Warm at once, but blind to a hot row among cold ones, such as a hub that writes made. |

Those four were reasoned about, not built. What was built joins the last two with counting. The importer
numbers each partition's rows by descending degree, so a handle says how hot its row is likely to be, for
no bytes at all. A *class* is a partition and a quarter of an octave of row numbers. One batch measures a
class's rate well, because it has thousands of rows; home seeds raise their own partition's classes, which
makes the cache that partition's halo. A row is admitted at its class's rate. After that its own hits
count for three parts in four, and a row missed three times in quick succession gets in whatever its class.
Twice is not enough: by chance about 10,000 cold rows a batch are, and they would churn a quarter of the cache.

The set is the index modulo the number of sets, with no hash. Since indexes are ranks, that deals the
hot rows out perfectly evenly, and four ways are enough.

Measured on M between separate machines, after 10 s (36 batches a trainer): 19.0% of rows, against 22% for
an ideal cache with no rewrites and no bookkeeping. Ours spends 8.6% of its budget on ids and tags.
Pooled among 16 trainers it finds 64%. [bytes.md](bytes.md) has the figures for L.

## Staying exact

| option | cost |
| --- | --- |
| ask the owner to validate every hit | No news and no races, but 8 bytes and a cache miss on a server for every hit: 1.4 MB a batch on L. Not built. |
| a hashed table of when each row last changed | Every cell is hit every few minutes at 20,000 rewrites a second, so marginal rows expire unchanged. Not built. |
| owners send the news, and it closes the row's entry | 80 kB/s for each host, in the calls of the last hop. Kept. |

The row that arrives after the news of its change is caught by one word in each set: the newest epoch of
any news that fell on that set. News writes that word and then looks for the entry; a writer puts its entry
and then looks at that word. Neither takes a lock, so a frozen writer cannot make news wait or be lost.

A mistake found on paper: a snapshot whose rows were all cached made no call at its own epoch, and would
have answered after it had expired. A snapshot's first round is now at exactly its epoch.

## Sharing

A file in `/dev/shm` outlives a killed job, and is capped at 64 MB in most containers, where touching more
is a bus error. A System V segment that is marked for removal at birth has neither fault, and on Linux can
still be attached. Trainers find it by its size and a name in its first word.

## Nodes that writes created

A written node gets the next row number of its partition, so its class gives only the mean rate of such nodes. A popular one gets in by being missed three times while its set remembers it. An independent audit saw hits fall from 17% to 12%
as written nodes replaced imported ones.

A set remembers four misses. That is enough on L, where a batch brings each set about two. But where a batch is several times the cache, as on M, it wiped every list, so no node was ever seen twice.

| rows fetched, over the old cache's on a fresh import (raw: `git show f4dec0a:benchmarks/window/cache-options.txt`) | L, fresh | L, doubled | M, fresh | M, doubled |
| --- | --- | --- | --- | --- |
| before | 1 | 1.034 | 1 | 1.067 |
| 64 counters of four bits for each set, as in TinyLFU | 1.007 | 1.035 | 1.006 | 1.027 |
| remember one miss in four | 1.003 | 1.038 | 1.005 | 1.024 |
| **remember one miss in three, and add a read to the score for each sighting after the second** | 1.003 | 1.024 | 1.003 | 1.022 |

We expected the counters to win, and built them first. They take 3% of the cache from every graph, and gained nothing on L. A row at the margin is read only about three times as often as the average one, so counting tells them apart slowly.
The rows that matter most are far more popular than that, and a sample of the misses finds them. The option that we kept takes no memory. It learns a little more slowly when the cache is large.
We tried about thirty settings, on one graph with seed 1. The [measurement on real servers](../benchmarks/lasting#bytes-after-writes-have-doubled-the-nodes) has other sizes and more partitions, but the same generator.

Servers could also send each written node's degree with its row, which would rank it at once. We did not build that. It changes the wire, costs a look-up for every row, and could win at most the 2% that is left.

One weakness remains. A client mostly bypasses a cache whose hits are under 4% after about 25 batches. If every node is a written one and a batch is eight times the cache, the cache may still be learning by then, and goes on at a sixteenth of the pace.
That happened in the measurement of wide handles (`git show f4dec0a:benchmarks/window/README.md`), where the cache could have saved about 5%.

## When the seeds move

After the seeds moved to another partition, the old partition's rows kept their scores for dozens of batches, and kept the new rows out. Now the cache compares
each partition's share of the latest reads with its share of the history. If they are 2.5 times further apart than usual, it replaces the history and rescales
the scores of the cached rows at once. The test is relative because trainers that share a cache, but not a partition, are always far from their joint history.

We first counted reads for 16 *areas* of each partition, so as to notice a move between communities too (`bb2910b`, removed by `6f6a691`). That was a wrong guess. One batch measures
an area poorly, and the rows of other communities were never in the way, since a row only enters the cache when it is read.

| share of the steady hits after 5 and 10 batches, when the seeds move to | before | by area | by partition |
| --- | --- | --- | --- |
| another partition | 66%, 73% | 84%, 94% | **84%, 94%** |
| a community of another partition | 77%, 81% | 79%, 84% | **90%, 95%** |
| another community of the same partition | 91%, 92% | 81%, 84% | **91%, 92%** |

The steady traffic is the same in all three, to within 0.1 MB a batch (raw: `git show f4dec0a:benchmarks/cache/README.md`).

## A cache that knows the coming batches

On a pinned epoch a loader can sample its next batches early, and the cache can then keep exactly the rows that will be read again soonest. We built that into the cache and the
replay (`123c082`, removed by the next commit), and charged the cache's budget four bytes for each node of 16 coming batches.

| MB of rows fetched for a batch of L | shuffled | home | by community |
| --- | --- | --- | --- |
| a lone trainer | 90.1 | 57.9 | 49.6 |
| the same, looking 16 batches ahead | 88.3 | 55.9 | 47.6 |
| three trainers beside a server | 70.2 | 35.9 | 32.4 |
| the same, looking 16 batches ahead | 65.1 | 33.7 | 30.8 |

An ideal cache had promised a tenth. With its memory charged, and four ways to a set, it saves 2 to 7%. Sampling each batch an extra time to learn its nodes would cost
2 to 3 MB, which is as much, so the client would have to hold half-finished batches instead. And it cannot help the main job at all: on a live graph, a merchant's draws change with
each new payment. So it was removed, and was never connected to the loader. The run that looked 64 batches ahead was stopped before it gave a figure.
