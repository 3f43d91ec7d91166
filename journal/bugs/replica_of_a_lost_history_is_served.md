# A replica of a lost history was served if its folder was put back by hand

**Status:** fixed

**Found by.** The review of [an earlier fix](stale_file_of_rows_is_served.md), by reading.

**How it showed.** A cluster went back to a backup, and wrote epoch 3 again. Then one server was stopped, and given its replica's folder from the lost history. For five seconds, 7 of 20 reads of epoch 3 got the lost row.
It ended when the replica compared its files with those of its peers. Two such folders would have outvoted the third.

**Cause.** A replica's files do not say which history they are of. The server has one record of that for all its replicas, and the folder came without it.

**Fix.** After each save, and when it opens a replica, the server notes the checkpoint's branch in the file `origin` in that folder. At a start, a folder whose note the catalog contradicts is set aside, like any other of a lost history.

The note's checksum covers the manifest, so a note of another checkpoint counts for nothing. A copy of the whole lineage in each folder was rejected: one that a loss of power had left behind would condemn sound replicas.
A field in the manifest was rejected too, since every writer of manifests and every older format would have had to follow.

**Test.** `test_a_replica_of_a_lost_history_that_is_put_back_by_hand_is_set_aside` in `python/tests/regressions/test_content.py`, with one folder and with two.

**Cost.** One small write without a sync, and a hash of the manifest, for each step of a save. No format changes, and earlier releases ignore the file.

**A second fix.** A folder has no valid note if an earlier release saved it last, or if its server died just after a checkpoint. A tester showed that a note which cannot be read counted as none too, and was then replaced.
Once a graph has been restored, such a folder is now in doubt (`replicas/repair/doubt.rs`). It is not offered to peers, so two of them cannot confirm each other. It is opened once a peer has the same manifest, and otherwise replaced by a peer's checkpoint.
If every running peer is in doubt or in repair too, a folder without a note is opened with a warning, since a full stop of an old release looks just so. One with an unreadable note goes on waiting, unless it has no peers.
Two more tests in `test_content.py` cover both.

The doubt is limited to restored graphs. A note is not synced, so after a loss of power nearly every folder lacks one, and every cluster would then wait and copy. In a restored graph the note is synced, which costs two syncs for each step of a save.

**What remains.** A folder without a note is believed if no running peer can tell, if the history was lost to images that nobody noticed, or if it is from `earlier/`. It is then found only by the comparison with its peers.
`test_such_replicas_are_not_served_if_none_has_a_note` shows the first, and is expected to fail. A review proposed to set aside every folder without a note, once its server has written notes. That was not built.
A server that dies between a checkpoint and its note leaves just such a folder, so a lone server, or all three after a loss of power, would wait for good. The note would first have to be made durable before its manifest.

**Review.** A tester put such a folder back twice. The second could not be renamed, since the first had its name, and it was then opened. The name is now numbered, and the note is checked again before a folder is opened. The test covers the name.
