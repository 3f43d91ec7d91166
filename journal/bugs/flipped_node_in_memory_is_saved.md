# A bit that flipped in a table of nodes was saved under a good checksum
**Status:** fixed

**Found by.** This was not recorded. It came to light during the work on related bugs.

**How it showed.** After a bit was flipped in memory in a node's id, in the directory, in the time at which a node was last active or in an epoch's clock, the scrub found nothing.

**Cause.** Those tables had no checksum in memory, and compaction copies them into new files.

**Fix.** The slots' tables (`crates/graph/src/nodes/checked.rs`), each piece of the directory and the timeline have a checksum. Every change adjusts it by what it removes and adds, so a later write cannot
hide damage. The memory scrub checks them, and so does compaction before it drops idle nodes and before it commits the files of nodes. Damage has the replica repaired.

**Test.** `crates/graph/tests/graph/flips.rs` flips a bit in each of the four. Without the checks the scrub succeeds. Another test there scrubs while nodes come and go. In one run on three real servers,
a flip in the directory was found by the next scrub, and the replica was repaired.

**Cost.** Each change to those tables hashes a few words, and saving the nodes reads them once or twice more. Neither was measured. Reads do not check them, so until the scrub arrives
a damaged id can be served, and a damaged entry of the directory can send a write to the wrong node. Only memory with error correction prevents that.

**Review.** An independent review read each change to the four tables, and found none that hides damage or lets it into a file. It ran no new case. The write that a damaged entry of the
directory misdirects, as said above, would be stored for good.
