# A read failed for partitions that only another read needed

**Status:** fixed

**Found by.** `shoal check --edits --typed --time --seed 2`, once, on the first version of scoring.

**How it showed.** With two servers dead, a read of one row in a live partition failed after 2.9 s and named the dead partitions. Another read of that client, begun 0.3 ms later, needed them.

**Cause.** We first suspected the sharing of small reads, which was new. But a shared batch of those gets an eighth of its time, and each read then goes alone. The fault was in [convoys](../convoys.md), and older.
A convoy's leader ran its followers' pieces with its own deadline, and counted their partitions as its own. So a follower's lost partition used up the leader's time.
Large batches touch nearly every partition anyway, which hid it. The first version of scoring read a few rows as a batch, and the checker has every batch join a convoy.

**Fix.** A round that carries a partition which the leader has not touched gets half of the leader's time. Afterwards the leader forgets those partitions, and asks for what it still lacks (`Read::burden`).

**Test.** `teamwork::no_read_fails_for_the_lost_partitions_of_another`, for convoys and for small reads.

**Cost.** Such a leader is late by half its timeout.

**What was rejected.** A leader could take only the followers whose partitions it needs itself. But with 256 partitions, 1,024 seeds miss about five, so nearly every convoy would break up in its first round.
