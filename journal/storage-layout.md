# How a partition is laid out

*The tails and the reasons for them still hold. [stripes.md](stripes.md) replaced the single base, its ticks and its mapped files.*

**The problem.** Many threads must read any recent epoch of a partition while it is being written.

**The decision.** Keep each neighbor list in two pieces: an immutable *base*, and an append-only *tail* in memory. The tails together are the *delta*.

**The result.** Reads take no lock, and find any neighbor by arithmetic.

## Background

Nearly every hot node has written entries and a rewritten row. Reads come from many threads
on oversubscribed cores, a few epochs behind the applier, and any of some 20,000 epochs must be exact. A
production partition has 48 GB of rows.

## The shape

Three shapes were weighed on paper, and the last was built.

1. **A log-structured tree of runs.** Writing is cheapest, but a list lies in every run that touched it. A draw
   needs the degree, so it must visit them all: a miss or two for each run, for each node, in the inner loop.
2. **Everything written stays in memory**, with a log on disk. One look-up, but at 530 million entries a day in
   each production partition, opening takes minutes within a week, and nothing can leave memory.
3. **One base and one delta.** A list has at most two pieces. The base is rewritten when the delta is a fixed
   share of it ([compaction.md](compaction.md)).

**No locks, and no reclamation.** On oversubscribed cores a lock's holder is often not running, so even a short
critical section is a long wait. Nothing in a delta is moved or freed. An entry carries its tick, and a count is
stored after what it counts. A fold builds a whole new base and delta, and the old pair goes when its last view
does, freed by the compactor so that no reader pays for the unmapping. One counted pointer for each request is
all the coordination that reads have.

**Tails.** Doubling a tail by copying would give one pointer for each node, but stalls the applier for a hub's
40 MB, and with no reclamation the dead copies make 23 bytes an entry. Blocks of 4, 8, 16... that never move make
about 12 (both by arithmetic). Five block addresses fit in the node's 32-byte record, and longer tails pay one
prefetched miss for a spine.

**Two records, not one.** The aim was one record for each node. A merged one would have to be built in anonymous
memory at every open and fold, 3 GB in production. The base's record (21 bytes) and the tail's do not depend on
each other, so their misses overlap. Rows need neither: one word for each node says which version is current,
and the row's cell carries its own id and checksum.

**Ticks.** History needs the epoch of every change, 8 bytes if stored as it is. A tick is an epoch's rank among
those still readable. It fits in 31 bits however old a pin is, and forgetting is just renumbering: changes that
get the same tick collapse into one. History older than the base is in files that recent reads never touch. That
matters, because ten minutes of M's writes are more entries than the import, and 2.4 times its rows.

**Repeats.** Imported entries are in the order of their nodes' ids, and a partition does not know the ids of
others' nodes, so a list cannot be searched. A graph that merges repeats keeps a sorted copy of each list. So a
merging append is O(log degree), not O(1), and costs much more than a plain one: 1,180 ns an entry when first
built, and about 850 with 32 searches taking their steps in turn, against 100. We expected more from that; a hash
set of the delta's entries, which cannot be prefetched, is now the largest item.

## Huge pages for files

We expected mapped files not to get them. On Linux with ext4 it depends on how the file entered the cache:

| 128 MiB written in pieces of | mapped in huge pages |
| --- | --- |
| 64 KiB or 1 MiB, with `MADV_HUGEPAGE` | none |
| 3,000,000 bytes | 30% |
| 2 MiB, with any advice or none | all |
| 64 KiB, then `MADV_COLLAPSE` | all (needs a kernel option) |
| 64 KiB, evicted, and read back under `MADV_HUGEPAGE` | all |

So files are written 2 MiB at a time, and the benchmark finds 98% of a replica's mapped bytes in huge pages. In
a loop that prefetches random lines, anonymous memory took 7 to 10 ns a line in huge pages and 17 to 20 in small
ones; for files the gap was far smaller than we guessed (7 to 10 against 9 to 10).

Under `MADV_HUGEPAGE` a miss reads at least 2 MiB for one row, so a server whose files outgrow its memory turns
that advice off. That switch was reasoned. A server with half the memory was [measured later](import.md#a-server-with-half-the-memory), but only
with it.

## Do the tests bite?

Six bugs were planted one at a time: no check of a line's CRC, no handler for a lost page, a wrong thinning of
history, a jump past the wanted row version, repeats forgotten across a fold, and a held checkpoint's files
removed. The tests caught each.
