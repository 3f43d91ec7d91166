# A copy or an import was promised no room for its parity

**Status:** fixed

**Found by.** A developer, by reading.

**How it showed.** Found by reading. In a simulation, a copy took more of the disk than it had been promised.

**Cause.** A claim counted the files in the manifest. Their parity, which is a fiftieth more, is written when they are installed. An empty server keeps only 32 MiB free for a copy, so the parity of a replica of over 1.6 GB could take
the last byte of the disk.

**Fix.** The claim of a copy or an upload includes the parity. That of ordinary checkpoints comes out of the reserve, which grows by an eighth of what they write.

**Test.** `crates/server/tests/simulation/room.rs::a_copy_waits_until_the_disk_has_room_for_its_parity_too`, in which the copy went past its room.

**Cost.** A copy or an import needs a fiftieth more free disk before it begins.

**Review.** An independent review read both claims and ran the test, and found nothing.
