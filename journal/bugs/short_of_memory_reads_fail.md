# Reads failed while servers were short of memory

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** This is [the audit's](../audit.md) finding 16. A read of 40,000 rows that lie side by side on disk made as many disk reads on each replica, missed its deadline, and said that no majority had answered.

**Cause.** Each row had a direct read of its own. And a server fetched 4,096 rows before it sent any, or 16,384 for a client on its host, so it seemed dead and the other replicas were asked to do the same.

**Fix.** Rows within 16 KiB of each other are fetched by one read of up to 256 KiB. That helps only if they are asked for together, and a server has no memory to gather more than a few hundred. So its report says when it reads rows from
disk, and the client then sorts each piece by row number. A slow call sends what it has every 10 ms. The script's read now takes 51 disk reads. `tools/audit/run.py --seed 1 --only churn,churn-three` passed unchanged at its first run, with
a debug build and a load of 98 to 158 on 32 cores.

**Test.** python/tests/regressions/test_readers.py::test_rows_that_lie_together_on_disk_are_read_together, in which 100,000 rows took over 36,000 reads.

**Cost.** A report is one byte longer, which earlier releases ignore. While any server is short of memory, clients sort the nodes of each batch, and a server may read up to 16 KiB that it does not need for each row.

**Review.** An independent review read batches of 100,000 rows from three servers of 300 MiB, over TCP and in shared memory, while a writer replaced every row and servers were paused and squeezed. No row was wrong, and no server died.
It read the joining of disk reads and found no fault. It did not repeat the script. [A large batch could still starve](batch_fails_on_a_slow_disk_while_memory_is_short.md) beside other readers of a slow disk.
