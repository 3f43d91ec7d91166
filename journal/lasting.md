# Keeping memory and disk level for a long time

**The problem.** With a graph of constant size, the servers' memory rose 46% in 18 minutes and had not stopped. `shoal status` showed 45% of it, and half of the disk was stored parts.

**The decision.** Allocate with jemalloc, move rows together after a peak, report the kernel's own figure, and delete a part once every replica has checkpointed it.

**The result.** Through 24 turnovers of M on eight machines, memory stayed within 7% of its mean, and `shoal status` within 1% of the kernel. Disk and speed missed their limit of 10%, and the full hour has not been run ([benchmarks/lasting](../benchmarks/lasting#the-soak)).

## The allocator

One run of ten minutes had all three allocators at once, each preloaded into two or three of the eight servers. The servers hold equal shares of M and see the same load.
The table has each server's private memory beyond what its replicas account for, in MB (raw: `git show f4dec0a:benchmarks/memory/README.md`).

| servers that were not restarted | turnover 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- |
| glibc | 495, 436 | 626, 526 | 724, 629 | 811, 700 | 865, 711 |
| **jemalloc 5.3** | 379, 371 | 432, 417 | 474, 452 | 503, 455 | 482, 466 |
| mimalloc 2.0 | 355, 376 | 402, 400 | 435, 427 | 472, 447 | 449, 443 |

glibc was still rising, and the other two were level and within 40 MB of each other. We took jemalloc because mimalloc had [taken 6.4 GB in place of 1.4](write-cost.md) with 64 small servers on one machine,
and because jemalloc can be told at run time to give memory back at once, which a server that is short of memory needs. Tuning glibc was not tried.

In three alternating pairs the main job made 177, 156 and 192 batches/s with glibc, and 151, 153 and 197 with jemalloc. That is 5% less on average, and less than the runs differ among themselves, so we do not know whether it costs anything.
An import took the same time, and 421 MB in place of 400. Only the `shoal` program changed: a trainer keeps Python's allocator.

## The step after a restart

A restarted server kept about 250 MB more than its peers, with jemalloc too. A restart loads old versions of rows before it prunes them, and replays its backlog, so for a moment it needs more frames.
The arena can give back only what lies above its last frame in use, and a few long-lived rows were up there.

| option | why, or why not |
| --- | --- |
| Prune before loading (reasoned about) | It helps a restart, but not a backlog or a pin that is removed. |
| Give back free pages in the middle (reasoned about) | The free frames are scattered, so hardly any huge page is empty. |
| Evict the high rows (reasoned about) | The code exists, but the next batches would read those rows from disk. |
| **Copy the high rows into free frames below** | The step was gone 80 s after the restart: the server went from 790 MB beyond its replicas to about 450, like its peers. |

Rows are moved only down to the most that was needed in the last half minute or more, so the ordinary rise and fall of pruning moves nothing.

## Smaller things that grew

- The list of recent row changes was bounded, at 4 MiB for each replica, but on a small graph it took minutes to get there and was not counted. It now holds one change for each node, and at least 16,384.
- A hash table that has had many removals doubles although it holds no more. The directory's tables now shrink after each sweep, and the earlier lives of ids are counted.

We did not measure these two by themselves.

## What status shows

Adding up more structures would always miss one: the replicas' own estimate is 83% of the kernel's figure in this run, and less on small graphs. So a server now reports what the kernel counts, plus the rows that it
has no room for. Without that second term a server that is short of memory would seem to stop growing. The figure travels in a new request, so until a cluster is upgraded to format version 9 its status shows the old estimate.

## Stored parts

A part was kept until the catalog's fence had passed it, which takes a minute, even when its epoch had long left the log. The log drops an epoch only when every replica has it in a checkpoint, so nothing needs such a part.
Servers that were short of disk already dropped these, and now all do. In turnovers 3 and 4 the eight disks held 61 and 64 GB, where they had held 74 and 78. While a replica is down, parts stay as long as before.

## The first hour failed, and found a bug

Fourteen minutes into the first attempt, replicas on three servers [halted](applying.md) at about the same epoch, and one partition stopped taking writes for good (raw: `git show f4dec0a:benchmarks/window/README.md`).
Their peers applied the same epochs without trouble, so the three must have been reading another log of epochs. We take it that they all followed the fifth member of the catalog, whose state had diverged. A later fault wiped its disk, so we could not look.

The other members' snapshots differed in one number. The arbiter's count of remembered nodes should have been zero, and was 84, -9 and -2. We first suspected the queue that it counts, but no random sequence of pushes and pops broke that.
The cause was its neighbor, the queue of claims. `retain` of `imbl::Vector` 6.1 swaps through a pointer that ignores how many elements have been popped from a chunk's front. So it frees a claim twice, and the freed memory is soon another list's.
It takes more than 64 claims at once, one of which lapses, so only heavy writes on a graph that drops idle nodes met it.

The arbiter now uses `VecDeque`, a test has hundreds of claims, and clippy refuses the methods of `imbl::Vector` that swap. The uses that remain agreed with a `Vec` in random sequences.

Nothing noticed the divergence until replicas halted. And a server that restarted with the diverged member's log took its own replicas for those of a lost history,
so it set a sound one aside and copied a halted peer's.

### Noticing a divergence

A member used to skip an entry that it could not decode. It now halts, and so does one whose state a majority contradicts.

| how to compare states | why, or why not |
| --- | --- |
| Hash the snapshot (reasoned about) | Members take snapshots at different entries, and one holds an hour of keys. |
| Keep a running hash of every verdict (reasoned about) | It would have to be in the snapshot, which members of the last release cannot read. |
| **Hash the counters of the state that servers mirror** | It takes a few multiplications for each entry. Any server can check its own mirror with it, and does so before it gives up a replica. |

We halt the member and do not rebuild it, because its disk is the only evidence of the bug. The tests change a stopped member's log and repair its checksums. Before the fix,
a member that had refused the import made its server delete the whole graph.

**What is left.** Since format 14 the members also compare [a hash of their epochs](bugs/diverged_member_with_equal_counters_goes_unnoticed.md). But for up to a second, servers may apply the epochs of a diverged member.

## Checking so many batches

The oracle for graphs with times took 0.35 s of a core for a batch, and each share of the check built its lists for every stretch of the run. A share is now a run of consecutive epochs, and a batch finds the start of the window
by an edge's number and not by its time. One twelfth of a ten-minute run, 2,299 batches, went from 17 minutes of CPU to 11, with the same verdict. Huge pages gained nothing.

## The driver for eight machines was looser at first

An independent reader compared the driver for eight machines with the earlier one. The load and the limits were the same, and every batch was still checked once.
Speed is now judged only in turnovers without a fault, as the target says. Three other differences made the run easier to pass:

- No server was killed at the last moment of the run, so an hour had eight faults and not nine.
- `soak summarize` did not require the full hour or all eight machines' samples. Wrong batches and a backlog of writes showed only in `shoal bench report`.
- After the final restart, a replay that failed was tried again for up to 900 s. The earlier driver tried it once, when every server was ready.

Commit `cc5abb5` closed all three, and an independent reader confirmed that.
