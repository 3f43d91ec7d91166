# Settling rewritten rows

**This design has been replaced** by [the row store](row-store.md), which maps no file. It was last in commit `aad1a64`.

**The problem.** Rewritten rows left dead ones behind in mapped files, so a server's memory grew to 1.43 times our goal.

**The decision.** Keep a copy of the rows in memory, and overwrite dead rows there once no reader needs them. We called that *settling*.

**The result.** After thirty minutes of writes the servers used 23.9 GB in place of 37.2. Speed did not change.

## Background

Under M's write load a server took up to 1.43 times its goal of memory, and for twenty minutes its memory
grew with rewritten rows. [compaction.md](compaction.md) has the cause. A rewritten row leaves a dead one among the imported
rows, and its successor lies in one of many files. Nearly every page of all of them holds something current, so all stay in memory.

## Options

All three were built. One of M's partitions took thirty minutes of its writes, with ten minutes of retention and a pin
(`cargo bench -p shoal-graph --bench kernels -- soak`). Each ran once on a shared machine, so the times are only hints.
The raw results are in `git show f4dec0a:benchmarks/soak/one-partition.txt`.

| | memory over the goal: means of 3 minutes | worst moment | anonymous, MB | written, GB | compacting, s | reads at the end, ms |
| --- | --- | --- | --- | --- | --- | --- |
| before (14a16df) | 1.02 to 1.23 | 1.86 | 62 to 256 | 5.9 | 36 | 9.3 |
| fold sooner (c981de1) | 0.98 to 1.11 | 1.22 | 66 to 165 | 12.3 | 68 | 8.6 |
| each fold rewrites the file of rows (38092d7, removed by e8f8df6) | 0.81 to 0.92 | 1.07 | 72 to 194 | 12.4 | 49 | 7.5 |
| **settle rows in a copy in memory** (4dce964) | 0.79 to 0.92 | 1.28 | 240 to 453 | 5.9 | 28 | 6.6 |

We had sampled memory only between compactions, and so never saw the 1.86: a fold read the whole history into memory.
It now lets go of what lies behind it. That change stays, and so does the sooner fold.

Rewriting the file meets the goal, and the kernel can still take every page back. But it doubles the disk writes on M. In
production, rows are nine tenths of a replica, so we estimate ten times the writes.

**Settling** copies the imported rows to memory once they are being rewritten. Every few seconds it puts the new rows over
the dead ones. Nothing more is written to disk, and no file changes. Nearly every row is then found at its slot with no
look-up, as on a fresh import. The 1.28 is the moment of the first copy, when the file and the copy are both resident.

## Why no reader gets a wrong row

This is the only place where something that readers use is overwritten, and they still take no lock.

1. Applying marks a slot *stale*, with the epoch, before it publishes that epoch. A reader of that epoch or later looks the row up.
2. Each state has a *floor*. A reader from the floor on uses a cell that was not yet stale at its epoch. A reader before the
   floor uses one only if the row has not been written since its epoch, and is not stale.
3. So under a floor nobody uses a cell that went stale at or before it. Only those are overwritten, and only once the last
   view with a lower floor has gone. A view that is held delays settling, and nothing else.
4. A mark is cleared after its cell is written, and with the applier held, so that no new writing is missed.

A cell in the copy keeps its checksum, so damage that was copied is still found. Nothing here is durable: a restart
begins from the files. We broke the code in seven ways, and the tests caught six. They missed the lock of the fourth step, since
they kept the applier in step with the readers. A test that holds nothing back now catches that too.

## The price

The kernel cannot page the copy out. So it is made only if it leaves half of memory available, and is given up when under
a quarter is. The replica then reads from its files as before, and misses the goal.

The first rule was that all mapped files and the copy must fit in memory. That was wrong twice. It did not count the other
replicas' copies, or other processes. And it counted old versions, so a server that was sized by the goal would have given
up its copy just when it needed it.

One thing of that kind remains. When a server's files outgrow its memory, old versions included, reads ask the kernel
for each page before they touch it (`machine/registry.rs`), even if all that they touch is resident. So the goal is what
reads use, and not yet a size of machine at which they keep their speed.

## On a cluster

In thirty minutes of M (`git show f4dec0a:benchmarks/soak/README.md`) the servers ended at 23.9 GB in place of 37.2, against a goal of 28.6. Batches a second
did not change measurably (`git show f4dec0a:benchmarks/writes/README.md`): we had hoped for a gain, but the runs differ by more than any. Three servers
under `ulimit -m` gave 305 right batches while they outgrew it, and the one that we watched made its copies and gave them up.

## What a review found

Someone who had not written it read this code, and found no wrong answer. They did find three ways to run out of memory, all fixed.
Limits of version 1 control groups were not read. Servers on one host could all see the same spare memory and copy at once, so a copy now
looks again after each 2 MiB. And a copy that was given up stayed until the end of the next fold.

The same review found that the format of parts had changed with no change to the versions that servers compare. In a rolling upgrade, an old server
would have stored and acknowledged parts that it could not apply. Those versions were raised, and the build now fails if the one moves without a look at the others.
