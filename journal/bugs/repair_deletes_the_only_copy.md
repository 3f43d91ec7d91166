# A repair replaced the only copy of a write by an older checkpoint

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** Two replicas had a write only in their checkpoints, and could not read a file for three seconds. Each copied the third replica's older
checkpoint, and deleted its own. One flipped bit did the same.

**Cause.** A server without an open replica accepted any checkpoint that the log covered, whatever its own folder held.

**Fix.** A server first mends its own checkpoint, from its own sound files and the peers' copies of the others. It accepts a peer's checkpoint only if the log
shows that it lacks no write up to the latest epoch in the server's own folders (`Wanted` in `replicas/offers.rs`). If the manifest cannot be read, the files'
names tell that epoch. A replica that is lending a checkpoint saves its writes after two seconds and not sixty, so that the wait is short. The other way, to
follow the log from the older checkpoint and keep the newer folder aside, would have needed rules for going back to that folder.

**Test.** `crates/server/tests/simulation/repairs.rs::the_only_checkpoint_of_a_write_is_not_replaced_by_an_older_one` and
`::the_only_checkpoint_of_a_write_is_mended_with_a_file_of_an_older_one`,
`python/tests/regressions/test_storage.py::test_checkpoints_that_could_not_be_read_are_not_replaced_by_an_older_one`, and the sweep. Without the fix the write
is gone.

**Cost.** A replica that cannot be mended waits up to about three seconds for a peer's next checkpoint, or a minute if the peers run the earlier release. It
waits for as long as no peer can write one, as when their disks are full or they have halted.

**Review.** An independent review flipped, cut and deleted random files of real servers under writes, killed them around their repairs, and did the same while
they were upgraded one by one from 3343da7. It also failed an open on disks with no free space. No write was lost. It found that [a mend could wait for memory
for ever](passing_error_strands_a_replica_short_of_memory.md), which is fixed. Loss of power was only simulated, and only for files of parts.
