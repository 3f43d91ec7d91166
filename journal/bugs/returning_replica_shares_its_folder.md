# A replica that moved away and back shared a folder with its predecessor

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** The predecessor's checkpoint was stalled in a sync. Its successor opened the same folder and deleted the unfinished file, and the predecessor
then committed a manifest that named it.

**Cause.** A folder was opened where it lay whenever a partition was placed on the server, as if the process had just started.

**Fix.** A `Tenancy` outlives the slot (`replicas/tenancy.rs`). While an earlier replica is still in use, the successor gets a new folder of hard links, as in
any repair. It also waits for the jobs in which its predecessor makes, renames or deletes folders, since a late one could have deleted the successor's.

**Test.** crates/server/tests/simulation/room.rs::a_replica_that_moves_away_and_back_does_not_share_its_predecessors_folder. Without the fix the two have the
same folder.

**Cost.** None.

**Review.** An independent review read the change for jobs that outlive their task, and played the script. It found no fault, and wrote no variants.
