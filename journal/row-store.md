# Feature rows in memory that the server manages

**The problem.** Rows are 96% of a batch's bytes, and they lay in mapped files. The kernel may read a mapped page again at any time, so every
row was copied and then checksummed on every read. Rewritten rows needed a second copy of all rows ([settling](settling.md)), which safe code could
overwrite under a reader. Speed fell sevenfold when the files outgrew memory.

**The decision.** Each replica keeps its rows in *frames* of anonymous memory, and an index from each node to its versions. A row is checked once, when it
comes from disk. A written row goes into a new frame, so bytes never change under a reader, and the server copies a row once: from its frame to the socket or the
trainer's matrix. The same index answers "as of a time", and lets any row be absent from memory.

**The result.** A partition of production size serves 11 s after a restart, and compaction does not slow its reads. With memory for half of its rows a server is exact, but [six times slower](../benchmarks/lasting#memory-for-half-of-the-rows) ([benchmarks/lasting](../benchmarks/lasting)).

## The shape

| way to find a row | why not, or why |
| --- | --- |
| at its slot, overwritten in place (settling) | needs a protocol to keep readers off a cell, holds the whole partition or none of it, and has no place for versions by time |
| a pool of 4 to 64 KiB pages, as in a database | hot rows and dead rows share pages: the rewritten rows of ten minutes touch nearly all of them (reasoned from [compaction.md](compaction.md)) |
| **one frame for each row, found through a 16-byte head** | chosen |

The head looks like one more cache miss, and is not. A cell of 272 bytes, with its id and checksum, always spanned five lines. Now an aligned row is four, and the head, which also holds the id, is the fifth.

A head answers when the node's newest row is in memory and is not later than the reader's epoch. Otherwise the reader searches the node's *history*, an array of its versions by epoch and time. A
version is in a frame, in a file, or both. So one mechanism serves old epochs, pins, reads by time and graphs larger than memory. Imported nodes that were never rewritten have no array.

**Readers take no lock.** We considered one reader-writer lock for the index. On oversubscribed cores its holder is often not running, and then the applier, and every reader behind it, would wait. In its place a view holds a *lease*. What leaves the
index is freed once all older leases have ended, so a slow reader delays only the reuse of memory. That rule is all that the `unsafe` calls in `rows/lease.rs` and `rows/garbage.rs` rest on.

**Rows do not depend on the lists' compaction.** Their files carry a key for each version, and a restart reads only those keys, [twice](bugs/restart_outgrows_memory_with_row_versions.md). A file is rewritten when less than half of it is alive, so each byte written pays for at most one more. Before, expired rows waited for a
rewrite of all the lists. The imported file is never rewritten, so its dead rows stay on disk.

## What is given up

A bit that flips *in memory* can now be served until the scrubber finds it. It checks 128 MiB a second, which is six minutes for 48 GB. Before, a flip in the kernel's cache was caught by the read that met it, although written entries
never had a checksum. Servers need memory with error correction, as they do for any database. A damaged row never reaches the disk, because a checkpoint checks each row that it saves. Damage on disk is still never served.

## Versions by time

A read as of `t` wants the last version at or before the start of `t`'s step. So of the versions within one step only the last is kept once their epochs have expired, and with a window only those that a time after the horizon can return. A node's first version is marked, and stays even if it was
replaced at once, because the end of a labelled edge may ask for it.

The cache names a version by the first time for which it is the answer, and not by its own time. We first meant to use its own time. But a node that is created and rewritten at time 3 has two versions with that time, and with a step of 10 one answers for 3 to 9 and the other from 10.

## How much memory

Twice a second the server asks the kernel what is available, takes off a reserve, and divides the rest among its replicas. There is no setting: the limit is the machine's, the control group's or `ulimit -m`, and rows give way when the lists or another program grow.

When frames are short, reads count each node's uses in one byte. Sampling draws hubs again and again and the rest almost at random, so we evict by frequency, and admit a row from disk only if it is hotter than those evicted.
Our first rule admitted anything hotter than the coldest. In a test with 600 hot rows among 3,400 cold ones and room for 1,000, only 43 hot rows were in memory after 52 rounds: rows of equal heat kept replacing each other, and whichever came first took the free frames. Now a row must be half
as hot again, the hottest of a read go first, and the bar rises while the frames run out.

## Reading from disk

A read finds up to 4,096 rows at a time, and requests all of its misses before it waits for one. While there is room in memory, that goes through the kernel's cache, which makes a restart and an old epoch cheap. When memory is short the kernel's cache
only gets in the way, since it keeps 4 KiB for each row. Then up to 256 direct reads are submitted with one `io_submit`. We chose that over `io_uring` because containers usually forbid the latter. The two ways have not been timed against each other, or against mapped files.
Setting `fs.aio-max-nr` to zero forces the first.

The thread that makes a read waits for its misses, and does not fetch the next rows while it sends these.

## What is not done

- **Only rows can leave memory.** The neighbor lists are in memory too, and must fit. Paging them needs a checksum for each piece of a column, and draws that gather their misses as rows do.
- **Rows start to load only after the lists are open,** so after a restart with a long log only a tenth to a third of them are there when serving begins.

## How it was tested

Random histories mix writes, expiry, eviction, limits, restarts and held views, and compare every epoch with a plain model. Another test runs readers, the applier, eviction, scrubbing and compaction at once. The tests of rows and of direct reads pass under
AddressSanitizer and ThreadSanitizer (`make sanitize` includes them). Neither sanitizer knows that a frame has been freed, so one test holds rows that it has already found while everything else is evicted and overwritten.
