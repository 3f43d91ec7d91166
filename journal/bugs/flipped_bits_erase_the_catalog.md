# Members overwrote their damaged logs of the catalog

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** One bit flipped in each of three stopped members' logs, at different places. Each took its log for lost and overwrote it at once,
so every graph was lost.

**Cause.** A founder with damaged files behaved like one with none: it stored a new id, and the three founded a new group.

**Fix.** Before a start, a single flipped bit in a frame of up to 64 KiB is found by trying each bit against the checksum, and put right
(replication/src/store/damage.rs). Files with worse damage are copied to `damaged-*`, and stay in place until a leader admits the member. It founds
nothing. Logs with worse damage are not pieced together from several members: they are only kept.

**Test.** crates/replication/tests/files.rs::any_one_flipped_bit_of_the_log_or_the_snapshot_is_mended, and
python/tests/regressions/test_catalog_files.py::test_a_flipped_bit_in_every_log_loses_nothing, test_ruined_logs_stay_as_they_are and
test_a_ruined_log_is_kept_when_a_leader_replaces_it. Those three fail on the old release.

**Cost.** A start reads the log twice, and takes up to two seconds more for each damaged frame. The copies take room until an operator deletes them.

**Review.** An independent review found that every start wrote the whole log as one frame, so that no bit of a log over 64 KiB could be put right
afterwards. The log is now written in frames of 16 KiB (test_a_flipped_bit_in_every_long_log_loses_nothing_after_a_restart). From reading, a snapshot
over 64 KiB and its `part-*` files are still only kept, and not mended, so the cluster waits if those are damaged on every member.
