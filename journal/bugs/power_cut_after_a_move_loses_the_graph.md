# A power cut soon after a move lost the graph

**Status:** fixed.

**How it showed.** Three folders were copied with `cp -a`, and the servers started and took 50 writes. After a power cut, the replicas' files were empty on all three.

**Cause.** `cp` does not sync, and a server synced only what it wrote itself.

**Fix.** The file `place` names the data folder and `graphs/` by inode and time of birth, and counts the backups that were copied into the folder. If that has changed, the server syncs every file and folder in both before it goes on, sixteen at a time.

The first fix called `syncfs`, because that is one call and needs no file to be opened. But it waits for other programs' files too. On a disk that compilers were writing to, servers took from 35 s to over a minute to come back from a
restore, could not be killed meanwhile, and eleven tests of restores timed out. It is now used only if some file or folder cannot be opened or synced.

My first version took a `graphs/` that had appeared since the last start for the server's own. The test that moves only that folder failed, so it is now made at the first start.

**Test.** `test_moving.py::test_a_power_cut_just_after_a_move_loses_nothing`.

**Cost.** One fsync for each file after a move or a restore. Single files that someone copies into `graphs/` are not noticed.
