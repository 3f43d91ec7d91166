# A backup of a history did not fit the cluster that it came from

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A server of 500 MiB held 22 million edges with times, and `--verify` passed. The restore into an equal server was refused, since it needed 886 MiB.

**Cause.** The restore had its own rule for compaction, which merged only while that was overdue, and so never sealed. Every edge since the base had to fit in memory.

**Fix.** The server and the restore both call `due_work`, and the restore goes on until nothing is due. It stops early at work that leaves the files as they were, which a server would try again later.

**Test.** `regressions/test_restored_graphs.py`: `test_a_restore_seals_the_history_in_its_log`.

**Cost.** A restore does the compaction that the servers would have done after it. A restore that an earlier release began starts again instead of resuming, since its files differ.
