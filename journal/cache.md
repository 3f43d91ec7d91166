# The cache of hot rows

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

At first they were never cached, since their handles are not ranks, and a graph that was mostly written got
nothing. Now a hash of the id gives the set and the tag, and the id that is kept beside every row anyway tells
two with the same hash apart. They have no class, so they get in by being missed twice in quick succession,
with less credit than an imported row at the margin has. With every node of L's batches made a written one,
100 of 136 MB of rows are left to fetch after 60 batches and 97 after 180, against 92 for imported ones.
