# A power cut soon after a move lost the graph

**Status:** fixed.

**How it showed.** Three folders were copied with `cp -a`, and the servers started and took 50 writes. After a power cut, the replicas' files were empty on all three.

**Cause.** `cp` does not sync, and a server synced only what it wrote itself.

**Fix.** The file `place` names the data folder and `graphs/` by inode and time of birth, and counts the backups that were copied into the folder. If that has changed, the server calls `syncfs` on both before it goes on.
Calling it at every start would wait for other programs' files too. An fsync of each file would take a call for each, and one file that cannot be opened would have to be passed over.

My first version took a `graphs/` that had appeared since the last start for the server's own. The test that moves only that folder failed, so it is now made at the first start.

**Test.** `test_moving.py::test_a_power_cut_just_after_a_move_loses_nothing`.

**Cost.** One `syncfs` after a move. Single files that someone copies into `graphs/` are not noticed.
