# A small read failed for partitions that only another read needed

**Status:** open

**Found by.** `shoal check --edits --typed --time --seed 2`, once.

**How it showed.** With two servers dead, a read of one row in a live partition failed after 2.9 s and named the dead partitions. Another read of that client, begun 0.3 ms later, needed them.

**Cause.** Not known. The two may have shared a round.

**Fix.** None yet.

**Test.** None of its own. It probably caused one failure of `faults::servers_with_readers_fail`.
