# Writes waited for a compaction that gave way to every other program

**Status:** fixed

**Found by.** [Steady writes to many tables](../many-tables.md).

**How it showed.** With 25 types and 40 relations on servers of 400 MiB, writes fell from 291 a minute to 65. That looked like decay. But in a run of 14 minutes they fell to 120 and 108 just while other programs filled the cores, and came back to 299 and 297 each time.

**Cause.** That graph nearly fills such a server, so writes wait for the memory that merges free. Merges had the lowest priority and a limited rate even then.

**Fix.** For ten seconds after a request has had to wait for compaction, new steps of it keep an ordinary priority, and none has a limit on its rate (`Replicas::attempt`).

**Test.** `test_priorities.py::test_a_merge_that_writes_wait_for_does_not_give_way_to_other_programs`.

**Cost.** Reads on such a server share their cores evenly with merges.
