# After a restart on a slow disk, replicas waited for their rows far longer than 11 seconds

**Status:** fixed

**Found by.** An independent audit of the promises.

**How it showed.** [memory.md](../../docs/memory.md#after-a-restart) promises that a replica serves after 11 s, even if its rows are still loading. An independent
audit restarted servers with three replicas and 390 MiB of rows on disks of 10 MiB a second. The first read was answered after 41 s, when every row had been
loaded. 3343da7 does the same.

**Cause.** `Replicas::warm` looked at its deadline only between steps, and a step loads 128 MiB on each of up to eight threads.

**Fix.** Each thread looks at the deadline after every block of 2 MiB.

**Test.** `python/tests/regressions/test_storage.py::test_a_replica_serves_while_a_slow_disk_loads_its_rows`, which takes a minute without the fix. The audit's
script was answered after 12 s.

**Cost.** None.

**Review.** An independent review read the change and ran its test, which took 16 s, and tried no other disk. A thread now takes 128 steps of a block each, so it may read 256 MiB and not 128 before the free memory is measured again.
It still stops when the replica's share is full.
