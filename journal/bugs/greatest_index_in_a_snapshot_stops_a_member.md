# A snapshot that ended at the greatest index made a starting member panic

**Status:** fixed

**Found by.** A fuzzer.

**How it showed.** The fuzzer `raft` gave the decoder a snapshot with a right checksum, whose last entry had the index 2⁶⁴ − 1.

**Cause.** The next index overflowed.

**Fix.** Files that name an index which no log can reach count as damaged.

**Test.** `a_snapshot_that_ends_at_the_greatest_index_is_damaged` in `crates/replication/src/store/format.rs`, which has the fuzzer's input.

**Cost.** None.

**Review.** A tester who had not seen the fix read it, and found that no real log reaches the bound. The index of a record of commit, and those that the mending of damaged files reads, have no such check. Each would need a forged checksum.
The fuzzer ran 8 million more executions with the fix, and found nothing.
