# Read threads came to outrank writes, Raft and compaction

**Status:** fixed

**Found by.** [The soak of a long history](../soak.md).

**How it showed.** With trainers reading from disk on two cores, the catalog's leader stepped down 13 times in eight minutes, and writes took 2.6 s on average. We first blamed the disk, but a sync took under 10 ms. `ps` showed read threads at a nice value of -20.

**Cause.** A read thread starts the next one when all are busy, and that one lowered its priority by zero. But where writes have a raised priority, as under root or the systemd unit, five is taken off every such step. So each generation of threads was five steps ahead of the last, as far as the system allowed. Reads from disk start and end threads all the time.

**Fix.** A thread sets its nice value from that of the process, and not from that of its parent (`server/src/priority.rs`).

**Test.** `test_priorities.py::test_the_threads_that_a_load_of_reads_adds_get_no_higher_priority`. Without the fix it found -10 after one round of reads.

**Cost.** On a busy machine, reads are level with other programs, as was meant, and no longer ahead of them.
