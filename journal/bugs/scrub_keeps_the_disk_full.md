# The scrub kept replaced files for hours

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** Half of the edges expired on a disk at its reserve. Compaction filled the disk to the last byte, and writes were refused until the scrub had ended.

**Cause.** The scrub held a checkpoint while it read it at 8 MiB/s, and no file of a held checkpoint is deleted. It also held the replica, so one that had been dropped or moved away kept its memory and its open files as long.

**Fix.** `Checkpoint::scrub` holds neither. After every 256 KiB it looks whether the file is still in the replica's manifest, and leaves it if not. An error counts only for a file that is still there.

**Test.** `crates/graph/tests/graph/reclaiming.rs::a_scrub_keeps_no_file_that_compaction_has_replaced`. Without the fix the replaced files were still in the folder. In the script writes now resume after 3 s.

**Cost.** A file that is written during one pass of the scrub waits for the next, as before. Otherwise none.

**Review.** An independent review read the change, and found no fault. It did not run a scrub of its own.
