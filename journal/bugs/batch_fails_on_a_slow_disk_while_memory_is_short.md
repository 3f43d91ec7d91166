# A large batch starved beside smaller readers when rows came from a slow disk

**Status:** fixed

**Found by.** An independent audit of the promises.

**How it showed.** In an independent audit, servers that were short of memory had disks of 3,000 reads a second. Every batch of 1,024 seeds missed its five seconds, while smaller reads went on.
[memory.md](../../docs/memory.md) says that reads go on, and that a server slows down gradually. No answer was wrong.

**Cause.** There were two. A batch whose rows lie together takes hundreds of turns at the disk, of a few reads each, and every turn waited for up to 256 reads of each other reader. And under steady rewrites the rows do not lie together:
a server looked for neighbors among only 250 rows at a time, so the audit's batch took about one read for each rewritten row, and the disks had too few.

**Fix.** While reads wait over 5 ms for the disk and there are several readers, each submits fewer at a time, in proportion to how many rows it needs (`graph/src/machine/direct.rs`). On such a disk a reader looks for neighbors among
all of its next 4,096 rows, across gaps of up to 32 KiB (`graph/src/rows/plan.rs`). It still reads them in the order in which they are needed, so that the server is never silent for long.

| the audit's scenario, while the disks are limited | batches that failed | scans that failed |
| --- | --- | --- |
| before | 5 of 6 | 5 of 7 |
| equal turns alone | 4 of 7 | 4 of 8 |
| turns by size, and neighbors among 1,000 rows | 6 of 7 | 2 of 9 |
| this fix | 0 of 11, and the slowest took 3.4 s | 0 of 20 |

Each line is one run of a debug build, at a load of 50 to 140 on 32 cores.

**Test.** In `python/tests/regressions/test_readers.py`, `test_readers_of_scattered_rows_leave_a_slow_disk_a_short_queue` found 255 or more reads ahead of most turns, and `test_rewritten_rows_take_few_reads_of_a_slow_disk`
counted 21,400 reads in 3343da7, against 2,500 now. They count reads, where the script that they replace timed a batch. That script passed too, with batches of 1.2 to 3.8 s.

**Cost.** On a disk that keeps up, only a timeout on each wait. On one that does not, small reads may take longer beside large ones, a server may read up to 32 KiB that it does not need for each row, and it takes up to 16 MiB of its
reserve of memory. That suits a disk with a quota of reads. One that is short of bandwidth instead may serve fewer rows than before, which has not been measured.

**Review.** An independent review found that [disks with a long delay had become up to 160 times slower](reads_crawl_on_a_disk_with_a_long_delay.md), and fixed that. Four readers of scattered rows got right answers
from a fast disk at about the old speed. By reading, a frozen reader keeps neither a turn nor a plan. The removed script, with more batches and at a load of 80 to 130, still lost 1 batch of 28 with this fix, and 1 of 31 with both.
A batch took 0.4 to 0.9 s alone, and about 2.6 s beside four readers that keep the disks saturated, so it gets its share, but such disks leave it little margin.
