# One flipped bit was never repaired on a disk that was half full

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** With 54% of the disk in use, a replica with one wrong bit in its file of rows stayed out of service.

**Cause.** The repair needed room for a second copy of the file.

**Fix.** Without that room, the file is patched where it lies (`replicas/cramped.rs`). The peers' copy is read through and compared, and the blocks that differ
are written only once the checksum of the whole has proved them right. Deleting the file first would have needed two sound peers, and would have lost the vote
among three damaged copies. A file with more than 8 MiB of damage is [given up](short_absence_never_catches_up.md) instead.

**Test.** crates/server/tests/simulation/room.rs::a_damaged_file_is_mended_on_a_disk_without_room_for_a_second_copy, with one, two and three damaged replicas.
Without the fix they never serve again.

**Cost.** None.

**Review.** An independent review read the patching for crashes, errors and files that are linked into other folders, and found no fault: only proved bytes are written, and only where
they differ. A file that is missing cannot be patched and leads to giving up, where the review [did find one](short_absence_never_catches_up.md).
