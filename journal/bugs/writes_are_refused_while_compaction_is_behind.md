# Writes were told that memory was full when compaction was only behind

**Status:** fixed

**Found by.** The test suite, and [steady writes to many tables](../many-tables.md).

**How it showed.** A write was refused after two seconds, whatever its timeout, and the same write committed a little later. The soak of a long history probably met this too.

**Cause.** A recent entry counts four times or more: in its tail, in the log that a restart would read, and in what its merge is owed. A pruned version counts twice until its file is rewritten.
The budget did not tell that from memory that stays. With many relations it also stayed long, since the log is cut only once all are merged, and an order merged one.

**Fix.** If a write would fit once the compaction that is due has run, the server says that it is overloaded, so the client waits. It also compacts early. A backlog that has not changed for 15 s counts as stuck, and then as full (`budget/backlog.rs`).
From format 13 one order merges the small stripes of many relations. Memory is now also measured while rows are being evicted or loaded, which can take seconds.

**Test.** `test_passing_shortages.py::test_a_burst_that_outruns_compaction_is_not_told_that_memory_is_full`, and `one_order_merges_every_small_relation_while_writes_go_on`. The measuring has no test of its own.

**Cost.** As a server fills up, the last writes may wait for a compaction and then be refused.

**What failed.** Two tests depended on the speed of compaction, and failed on a busy machine.

- `writes_are_refused_before_memory_is_full_and_go_on_once_edges_expire` filled memory with edges that sealing takes out again, so it stayed full only if the writer was the faster. Its edges now all have the clock's time, and cannot be sealed.
- `test_a_restart_of_several_partitions_takes_no_room_from_writes` compared the free memory before and after restarts, while 400 MB of versions were being sealed. It now waits for that to end first.
