# A moved cluster waits for a full disk, if that alone has the longest log

**Status:** open

**Found by.** It was left over from [an earlier fix](one_full_disk_keeps_a_moved_cluster_down.md).

**How it showed.** Every attempt to begin the new history fails with "No space left". It takes a disk with no byte free and no ballast.

**Cause.** The server with the longest log writes the new history first.

**Fix.** None was built. Another server would have to fetch that log and write in its place. Freeing a few megabytes ends it.

Going on from the other two logs would need no new message, but is not safe. The folders may have been copied at different moments, so the entry that only one has may have been acknowledged.

**Test.** `known_bugs/4-memory-and-disk/moved_cluster_waits_for_the_full_disk_with_the_longest_log.py`.
