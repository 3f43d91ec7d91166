# Calls for a lost partition took all threads of a server

**Status:** fixed

**Found by.** An independent review.

**How it showed.** With two of five servers dead, and 50 calls a second for their partition, gRPC reads and writes with string ids failed though they did not touch it.

**Cause.** Each call kept one of 64 threads until its deadline.

**Fix.** A read that waits for a lost partition needs one of a few places, which are half of the threads of its priority, for all graphs together. Without one it fails at once, and names the partition.

**Test.** `regressions/test_overload.py::test_calls_for_a_lost_partition_leave_threads_for_the_others`, which fails at e7b97da6.

**Cost.** Beyond 32 such calls at a server, a call no longer waits for the partition to return. A write that stores new string ids in a lost partition still waits on its thread.
