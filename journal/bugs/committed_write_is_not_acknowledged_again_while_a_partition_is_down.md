# A committed write is not acknowledged again while a partition is down

**Status:** fixed

**Found by.** A tester.

**How it showed.** In a graph with feeds, a committed write with a row was sent again while all three replicas of a partition were down. It stayed in doubt, although it had never touched that partition.

**Cause.** Only replicas know how many rows were superseded. For a key that was sent again, the gateway asked every partition.

**Fix.** It asks those that the log names for the write.

**Second fix.** The write still stayed in doubt while one of its own partitions was down. It is now acknowledged [without the count](../time-rules.md).
Keeping the count in the catalog would have taken a second commit for each such write, and the first gateway may die before that.

**Test.** `regressions/test_repeated_writes.py`.

**Cost.** Two acknowledgements of one key may differ in whether they have the count.
