# Three flipped bits in different files lost a partition

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** Every file was intact on two servers, but no replica opened, and the partition never served again.

**Cause.** Only an open replica lent files, and a copy took them only from peers whose whole checkpoint was usable.

**Fix.** A replica that is being repaired lends its files too, and a file is fetched from any peer whose manifest lists it. Each file is checked as it arrives,
and fetched from each peer alone if it is wrong. If all three have the same file damaged, each bit is taken from the two that agree (`replicas/transfer.rs`). No
message has changed. Replicas that have saved different epochs have different files, so a partition still stays down, with its files kept, if each replica has a
damaged file that no other has.

**Test.** `crates/server/tests/simulation/repairs.rs::three_replicas_with_different_damaged_files_make_a_whole_one` and
`::three_replicas_with_the_same_file_damaged_in_different_places_make_a_whole_one`. Without the fix no replica opens.

**Cost.** A fetched file is read once more to check it. A repair that falls back on a peer's checkpoint checks the server's own files twice.

**Review.** An independent review broke it with three damaged manifests, and with replicas that had saved different epochs. Damage to [manifests and recent
files](damaged_checkpoints_lose_writes_that_are_still_stored.md) is now mended. Damage to [older files that no peer
shares](three_damaged_checkpoints_that_differ.md) is mended from parity.
