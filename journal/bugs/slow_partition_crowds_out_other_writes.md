# Writes to a slow partition crowded out those to others

**Status:** fixed for writes of up to 64 KiB

**Found by.** An independent review.

**How it showed.** With the syncs of two of five servers hanging, 1,500 writes to their partition kept every place at a gateway until their deadlines.

**Cause.** A write gave up its place only for [servers that are silent or full](dead_partition_starves_other_writes.md).

**Fix.** Of the small writes that have waited eight seconds for a partition, 32 keep their places. The others give way as soon as a write is waiting, unless none of their servers has answered or no other partition could do better. Meanwhile further writes to that partition are refused before they are stored (`gateway/laggards.rs`). Without that last rule, the flood took 30 s to drain.

**Test.** `test_budget.py::test_writes_to_a_slow_partition_leave_room_for_others`.

**Cost.** On a crowded gateway such a write fails early, and its client sends it again.

**What failed.** At first writes of any size gave way, after two seconds. A tester then sent 60 writes of 0.9 MB to small servers whose syncs took 2.5 s. They gave way to each other's repeats, and 40 failed where none had before.
So larger writes keep their places again, and can still crowd out others.
The test of that is `test_passing_shortages.py::test_large_writes_to_slow_disks_do_not_give_way_to_each_other`, and `known_bugs/4-memory-and-disk/large_writes_to_a_slow_partition_crowd_out_others.py` shows what is left.
