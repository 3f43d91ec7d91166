# Catching up: one path for a restart, an old disk, no disk and damage

**The problem.** A server can come back with its own disk, an old one, an empty one or a damaged one, and must never answer from stale data.

**The decision.** Treat all four as being behind. A replica follows the catalog's log, fetches what it lacks, and copies a peer's files if that is not enough.

**The result.** There is one recovery path, which every restart exercises. An idle cluster refills 1,164 MiB in about 1.2 s.

## Background

A server can come back with anything on its disk, and an old disk looks exactly like a
restart. Each kind of recovery that has its own code is a kind that is rarely run.

**The choice.** A replica is a function of the import, the log of epochs and the parts, so it never
needs to know *why* it lacks something. One loop (`replicas/copy.rs`) opens what is on the disk and
follows the log. It fetches a part that it lacks. It copies a peer's checkpoint when it has no usable
replica, when the log no longer reaches back to it, or when no peer has a part but one has a checkpoint
beyond it. It answers nothing until it holds the epoch that was newest when the catalog gave this run its
incarnation. The order matters: a commit after that entry cannot have counted the last run's receipts,
and one before it is under the floor.

The alternatives below were reasoned about, not built.

- *Detect an old disk*, with a counter in the catalog, and trust a disk that passes. It saves a
  restart the few milliseconds of catching up that it needs anyway, and adds a second path.
- *Repair in place.* A compaction of the old replica may still be running, and would put its manifest
  over the new one. A successor is built beside it, in a folder whose number is never used twice.
- *Copy everything after damage.* Files are immutable and named with their checksums, so the successor
  takes hard links to those that verify, and fetches the rest. The imported rows, which are most of the
  bytes and never rewritten, cross the network again only if they are what is damaged. The same few lines
  resume a copy, even from another peer, resume an upload, and let a replica that was wrongly accused
  "copy" itself.
- *Give up on a part that nobody has.* Never. In the trap (C is cut off, A and B acknowledge, A dies, B
  forgets) B and C wait for A, for ever if need be, and `shoal status` says what they are waiting for.

**Three copies must return.** A replica stores what it fetches. With that left out on purpose, one of
the first 100 simulated runs ends with a write that no replica can get, though disks were lost one at a time.
We also planned a task to find and refetch stored parts that had rotted. It is not needed, because every
write is in a checkpoint about a minute later, and the scrubber reads those.

**Not waiting for the third replica** means that a commit often arrives before its part. The follower
waits 25 ms for it before asking a peer, and stops asking the moment that it comes.

**Rates.** Copies into one server first shared a fixed 100 MiB/s, which would refill a production server in 27 minutes however idle it was.
They now have no rate (`replicas/transfer.rs`). Each piece is asked of the next peer that has the file, and is followed by a pause if it took more than twice
as long as that peer's quickest. We chose delay as the signal because it needs no setting and covers links, disks and cores alike. A
setting for the link's speed, or the servers' own count of reads (both reasoned about), would each see only one of them. On an idle cluster, 1,164 MiB are now
refilled in 1.1 to 1.2 s against 12.0 to 12.1 ([benchmarks/faults](../benchmarks/faults#refilling-a-server)). What the faster copy costs a busy cluster was not measured separately. Files are written in aligned pieces of 2 MiB,
since Linux maps only such files in huge pages.

**A copy yields to reads.** At full load a rebuild cost 12.2% of the batches (`git show f4dec0a:benchmarks/stragglers/README.md`), half of that for the dead server. A copy's
reading, writing and checking had the priority of writes. They now have that of compaction; only its calls do not. Four servers shared four cores
that readers kept full, and one came back empty and copied 795 MB. Four runs of each, on a machine whose speed wandered:

| | as writes | as compaction |
| --- | --- | --- |
| batches lost in the first 8 s, against the 8 s before | 19, 20, 23, 18% | **11, 0, 2, 14%** |
| seconds to rebuild | **9.3, 9.4, 9.3, 9.4** | 29, 15, 15, 19 |

The work is the same, and only spread out. So the price is that on servers with no idle time, a partition has two replicas for up to three times as long. A lower rate
would have cost that on idle ones too. With over 16 readers a core, readers are as nice as upkeep or nicer, so the gain will be less. That was the case on the
separate machines. A second run (`git show f4dec0a:benchmarks/stragglers/README.md`) there lost 8.8% while rebuilding, 6.0% of it for the dead server. It was on other machines, so not all of the gain need be this.

Only steps of 256 KiB or more yield. At first all did, and on a machine with ten runnable threads for each core three tests of tiny moves ran out of time:
a move is dozens of small steps in a row, and each waited for a core by itself.

**A hazard found by reading.** To count an upload's nodes, the import opened it as a replica, and opening
deletes what looks like an unfinished compaction. An importer run again after the commit could have done
that to a live replica. It now reads only the manifest.

**Left.** A replica with one damaged file serves nothing until it is repaired, and with no peer it stays
so. Two replicas damaged in different files are not pieced together; they wait for the third.

## Catching up in bounded memory

A server that had missed 770 MB of rewrites was killed for memory at every start, under a limit of 400 MiB. It applied as fast as it could fetch, while checkpoints ran in the
background at 128 MiB/s, and what is not in a checkpoint cannot leave memory. Now a replica that holds its share of a quarter of the server's reserve writes a checkpoint before it applies more.

We thought that was all. The test (`crates/cli/tests/small_memory.rs`: 384 MiB missed, a limit of 128 MiB) still failed, with rows at 19 MiB and 104 MiB of freed buffers that glibc kept in
one heap for each thread. A server that is short of memory now tells the allocator to give large buffers back at once, and the same run peaks at about 90 MiB. Each replica that is catching up still needs
about 20 MiB for the parts in flight, and a whole epoch must fit.

`shoal check` has this as the fault `memory-limit`. It needs no root, so it does not use a control group: it sets `ulimit -m`, which the server reads, and kills the server if its anonymous memory passes that.
