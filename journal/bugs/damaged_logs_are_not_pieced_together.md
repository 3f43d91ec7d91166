# Damage in every member's log stops the cluster, although each entry is intact elsewhere

**Status:** fixed

**Found by.** This was not recorded. It came to light during the work on related bugs.

**How it showed.** Two bits were flipped in one frame of each of three stopped members' logs, each in another place. The cluster waited, and `shoal restore` said that no server
had a copy of the catalog. The damaged files are kept and no wrong answer is given, but only a backup or an export brings the graphs back.

**Cause.** Only [one flipped bit in a frame](flipped_bits_erase_the_catalog.md) is put right. A member with worse damage takes its whole log for lost, and a restore does not read
such a log.

**Fix.** A member with damaged files reads the other members' files as they are, and takes every entry and snapshot that passes its checksum (`replication/src/salvage.rs`, `store/remains.rs`). It rebuilds its own log by
walking back from its last entry, and takes a step only where some log shows that the two entries follow each other, or one leader made both. So an entry that Raft took back never fills a gap. It then rejoins as the member that it
was, in the same history. If its id or the end of its log had to be guessed, it counts as an old copy, and if most members do, `shoal restore` goes on from the completed logs.

**Test.** python/tests/regressions/test_catalog_files.py: `test_ruined_logs_are_completed_from_each_other` and `test_a_restore_uses_logs_whose_first_frames_were_ruined`.
crates/replication/tests/simulation/scenarios.rs::members_complete_their_damaged_logs_and_snapshots_from_each_other. Without the fix the cluster never becomes healthy.

Two tests used damage that is now mended. `test_ruined_logs_stay_as_they_are` now ruins the same writes in every log, and `test_a_log_that_is_damaged_is_named` zeroes the whole log. They assert what they did.

**Cost.** A new request between members, which earlier releases decline. A damaged member holds the others' logs and snapshots in memory while it works. If the first frame of every log is ruined, the group's id is lost, and nothing is rebuilt.

**Review.** An independent review ended simulated storms with random damage to the logs and snapshots of all members at once
(`damage_to_the_files_of_all_members_after_a_storm_loses_no_command_in_silence`). Of the first 400 seeds, 257 went on, 139 waited and 4 announced a new history, and none lost or changed a command in silence. Logs that 3343da7 had written
were completed too, and a damaged member rejoined among members of that release. It found that a log was not used without another member's, even if the damage had spared every entry, and fixed that
(`test_the_only_log_is_used_if_the_damage_has_spared_every_entry`). The two changed tests assert what they did, on damage that still cannot be mended. But the plan of a restore no longer named a log that was completed without its ruined end.
It does again (`test_a_log_whose_end_is_ruined_is_named_by_a_restore`).

A second review confirmed that a member forgot a vote whose frame was damaged or zeroed, and was still relied on, if its log held no entry of that term. The rule for rejoining covers only one such member at a time, and this fix is for
several. The file `end` now repeats the vote, and a member takes the later of the two (`store/end.rs::a_vote_outlasts_the_loss_of_its_frame`). That file is not synced, so a loss of power together with the damage can still take the vote,
as an old disk does. No run showed two votes in one term.
