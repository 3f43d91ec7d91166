# Compaction

*Checkpoints still work this way. [stripes.md](stripes.md) replaced folds.*

**The problem.** Writes must become durable every minute, but rewriting the neighbor lists that often would cost gigabytes each time.

**The decision.** Use two operations. A checkpoint appends what has changed, and a much rarer *fold* rewrites the lists.

**The result.** Neither paused reads. Under the write load, memory still rose to 1.35 times our goal between folds.

## Background

Two things want it, at very different rates. The log of epochs can be cut only below a durable
state, about every minute. Memory wants the delta merged away, which in production means rewriting 7 GB of lists.
One operation for both would rewrite gigabytes a minute for a few megabytes written.

So there are two. A **checkpoint** appends what changed: 1 to 2 ms of CPU when idle, and about 70 ms for 16 MiB. A
**fold** rewrites the lists, in 0.5 to 0.7 s for one of M's partitions, once the delta is 35 to 55% of their size.
The share differs from folder to folder, since replicas under even load would otherwise all fold in the same second.
Imported rows are never rewritten.

The share trades memory and opening time for disk writes. Opening replays the delta at about 150 ms a million
entries, so 45% of a production base would take half a minute. The delta is therefore also held to 512 MiB, which by
extrapolation opens in 3 to 6 s and folds every hour or two. That rewrites about 40 bytes for each byte of new
entries, which at production's rate is only about 1 MB/s.

**No pause.** A fold reads a checkpoint's state as any reader does. Epochs applied meanwhile are replayed into the
new delta beside the applier, which is held only for the swap. The slowest epoch that we saw, 80 ms, was not a list
growing but the kernel clearing huge pages for an empty delta's records. A fold now does that on its own thread; the
first epoch after an import or a restart still pays it.

**Crashes.** Files are fsynced, then the manifest is renamed, and what it does not name is swept. Two cases were
found by thinking them through. If the rename's fsync fails, either manifest may come back, so the files of both are
kept. And a process killed between the rename and its fsync leaves a manifest that looks durable and is not, so
opening fsyncs the folder before it sweeps.

## Old rows, and a wrong guess about memory

Written rows stay in the file of their checkpoint, and a fold copies out the living rows of files that are under half
alive. We assumed that old versions would then take disk but no memory, as nothing reads them. But the servers'
resident size on M grew from 12.9 to 15.8 GB in two minutes. That much is the new entries and rows themselves, in 24
replicas, but it led us to run longer, and the growth did not stop at what was current. Every file of the last ten
minutes holds a few rows that are still current, and reading one keeps a whole huge page in use.

Now current rows leave a file as soon as they are under half of it, and a fold maps what stays afresh. The first way
is in 8fa7e1d and the second in a077b36. One of M's partitions through thirty minutes of its writes, with ten minutes
of retention and a pin that replays exactly at the end (`cargo bench -p shoal-graph --bench kernels -- soak`):

| minute | 3 | 6 | 9 | 12 | 15 | 18 | 21 | 24 | 27 | 30 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the goal, 1.25 x rows + 8 bytes an entry, MB | 472 | 544 | 616 | 688 | 760 | 832 | 904 | 976 | 1048 | 1120 |
| resident, first way | 572 | 759 | 926 | 1054 | 1279 | 1184 | 1421 | 1646 | 1444 | 1683 |
| resident, second way | 570 | 586 | 825 | 852 | 746 | 986 | 1220 | 1069 | 1306 | 1079 |

That is 1.2 to 1.7 times the goal before, and 0.96 to 1.35 after: a sawtooth that is near the goal after a fold and
misses it before the next. On disk it ends at 1.8 GB. Applying took 12 s of CPU in both runs, and compaction 28 s and
37 s, writing 5.1 GB and 6.1 GB; the second run had one more fold. For 24 replicas that is 0.65 of a core, and 80 MB/s.

**The miss,** since closed by [settling](settling.md). The excess is rows. This load rewrites 2.4 times all rows in ten minutes, so within minutes a replica holds
the imported rows, most of them dead, a current copy, and the versions since the last fold. All three are mapped files
that the kernel can take back; anonymous memory stayed between 80 and 320 MB. Closing the gap means rewriting imported
rows in place of the dead ones, or folding twice as often, and we estimate that either doubles the disk writes. A replica that
was only imported takes 308 MB of the 400 allowed, by the sizes of its files.
