# A read that waited for disks blamed a lost majority

**Status:** open again. At 247a388 its script failed in two runs of five, once on a quiet machine. The read timed out, and the error named neither memory nor the disk. The other runs took 0.4 to 1.4 s. The cause has not been traced, and [the turns at a slow disk](bug-batch_fails_on_a_slow_disk_while_memory_is_short.md) are the first suspect. The script is back among the expected failures. What follows is the earlier fix.

**How it showed.** Three servers with too little memory for their rows had disks of 1,000 reads a second. A read of all rows failed with "no majority", while every server ran.

**Cause.** The read was slow for the reasons in [short_of_memory_reads_fail](bug-short_of_memory_reads_fail.md), and the client did not know that the servers were reading their disks.

**Fix.** The script's read now succeeds, in 1.3 s. A read that the disks really cannot serve in time names the servers that have said that they are short of memory.

**Test.** python/tests/regressions/test_readers.py::test_a_read_that_waits_too_long_for_disks_says_so, whose error named neither memory nor disk.

**Cost.** None.

**Review.** An independent review read batches of 100,000 rows from three servers of 300 MiB, over TCP and in shared memory, while a writer replaced every row and servers were paused and squeezed. No row was wrong, and no server died.
It read the joining of disk reads and found no fault. It did not repeat the script. [A large batch could still starve](bug-batch_fails_on_a_slow_disk_while_memory_is_short.md) beside other readers of a slow disk.
