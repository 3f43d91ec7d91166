# Freeing expired rows needed room for all the live ones

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** A pin was removed on a disk at its reserve. Every compaction filled the disk to the last byte and failed, and writes never resumed.

**Cause.** The thorough compaction copied the live rows of all sparse files into one new file before it deleted any. An ordinary one copied 256 MiB or more, and one checkpoint or
rewrite could make a file so large that copying it alone did not fit in the reserve.

**Fix.** Checkpoints and rewrites begin a new file at a sixteenth of the replica's size, within 16 to 256 MiB (`graph/src/rows/output.rs`). A rewrite takes sources only until it has half of that to copy.
A thorough compaction is a series of such steps, and each deletes its sources before the next begins.

**Test.** `crates/graph/tests/graph/reclaiming.rs::freeing_rows_takes_little_room_however_many_stay` watches the folder's size during compaction. Without the fix it grew past the allowed 20 MiB.
In the script the free space now stays above 110 of its 130 MiB, where it fell to 0.

**Cost.** A small replica has more files of rows, and a thorough compaction has more fsyncs. No format changes. A larger file that an earlier release wrote needs room for its own live rows once, and is split then.

**Review.** An independent review killed a server 51 times while it saved and rewrote files of 16 MiB, at random or paused at the first to fourth opening, write or sync of a file of rows, or at a sync or the renaming of the manifest.
Every row of the newest epoch and of a pinned one was right after each start. The kills kept the kernel's cache, so they were not losses of power. Nothing was found.
