# The catalog waited for good if each member's snapshot had a damaged part

**Status:** fixed in part

**Found by.** The review of [an earlier fix](flipped_bits_erase_the_catalog.md), by reading.

**How it showed.** After 4,096 writes, three members were killed, and one bit was flipped in a file `part-*` of each. The cluster never started, whether those were different parts or the same one.

**Cause.** A member took another's snapshot only if all of it was sound. The parts hold the keys of recent writes, and are most of a snapshot's bytes.

**Fix.** A part is known by its checksum, so it is now taken from any member that has it. If no copy is sound, each byte is taken from most of the copies, and the checksum judges the result (`replication/src/store/remains.rs`).
Members have the same parts if they took their snapshots at the same entry, as all three did in each run that was looked at.

**Test.** `members_complete_the_damaged_parts_of_their_snapshots_from_each_other` in `crates/replication/tests/simulation/scenarios.rs`.

**Cost.** None while the files are sound.

**What remains.** The members still wait, and keep their files, if every one has lost more than a bit of its file `snapshot`, of the start of its log, or of the same entry. Members cut their logs into frames in different ways,
so their bytes cannot be compared. The same holds for parts that only one member has. Parity for these files would be the cure, and was not built. `test_ruined_logs_stay_as_they_are` shows the wait.

**Review.** A tester damaged `snapshot` on two members and a part on the third, and the cluster waited. Parts are now read even if no sound `snapshot` names them.
