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

**What remains.** A folder has no valid note if an earlier release saved it last, if its server died just after a checkpoint, or if it is from `earlier/`. A tester showed that a note which cannot be read counts as none too (`known_bugs/4-memory-and-disk/replica_of_a_lost_history_is_served_if_its_origin_cannot_be_read.py`). No fix was tried for that. Such a folder is found only by the comparison with its peers.

**Review.** A tester put such a folder back twice. The second could not be renamed, since the first had its name, and it was then opened. The name is now numbered, and the note is checked again before a folder is opened. The test covers the name.
