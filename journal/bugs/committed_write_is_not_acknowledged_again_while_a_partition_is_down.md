# A committed write is not acknowledged again while a partition is down

**Status:** fixed in part

**Found by.** A tester.

**How it showed.** In a graph with feeds, a committed write with a row was sent again while all three replicas of a partition were down. It stayed in doubt, although it had never touched that partition.

**Cause.** Only replicas know how many rows were superseded. For a key that was sent again, the gateway asked every partition.

**Fix.** It asks those that the log names for the write.

**What is left.** The write stays in doubt while every replica of one of its own partitions is down, or of any partition once the log has dropped its record. It is acknowledged when one returns.
Acknowledging it without the count would give two different answers for one key. Keeping the count in the catalog would take a second commit for each such write, and the first gateway may die before that.

**Test.** `regressions/test_repeated_writes.py`. What is left has a script in `python/tests/known_bugs/5-hangs-and-failed-calls`, as an expected failure.

**Cost.** None.
