# A backup of running servers that is copied back in place keeps the history

**Status:** fixed

**Found by.** This was not recorded. It came to light during the work on related bugs.

**How it showed.** The folders of three idle, running servers were copied. After one write the servers were stopped, and the copies were put back with `cp -a`. The next write
got the same epoch of the same history, with another row. A saved `history.mark` was refused with `OtherHistory`, so only those who compare or save the name are misled.
docs/restoring.md calls a backup sound only if the cluster was stopped, but nothing refuses this one.

**Cause.** The subfolder by which a server [recognizes a copy](backup_copied_in_place_keeps_the_history.md) is replaced only at a start. With no start since the backup, the
backup's subfolder is the one that is still there, and `cp` leaves it as it is.

**Fix.** The subfolder is also replaced before the next write to the catalog's log once anything has listed it, which its time of access shows, and otherwise once a minute (replication/src/copies.rs).
Replacing it before every write would need no time of access. But a subfolder that vanishes hundreds of times a second would make backups fail, or leave it out, and such a backup goes unnoticed.

**Test.** `crates/replication/tests/files.rs::so_has_one_whose_backup_was_taken_while_it_was_in_use`, and
`python/tests/regressions/test_names_and_histories.py::test_a_backup_of_running_servers_that_is_copied_back_begins_a_new_history`. Without the fix the id and the history stay the same.

**Cost.** One `stat` for each write to the log, and two syncs of the folder once a minute. A backup that leaves no time of access (`noatime`, or a copy from a file system's snapshot) is still unnoticed if
the servers stop within a minute of it.

**Review.** An independent review killed three servers 39 times under writes, while their folders were listed without pause, and caught a replacement half done. They always came back, in the same history. It fixed four things.
A rewrite of the log did not replace the mark, as an append does. A file system that refuses to set a time of access would have kept a server from starting, and one that ignores it would have had the mark replaced at every write
(from reading, with no test). The fault tests' imitated power cut could bring a deleted mark back with a new inode, which no real disk does (`tools/injector/tests/machine.rs::a_deleted_mark_does_not_come_back_as_a_copy`).
And both tests would have failed with `noatime`, where they now skip. docs/restoring.md now names that gap.
