# A disk that failed to sync stopped a server that was short of memory

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A thin volume ran full, and then the limit on memory was lowered. The next read of a quiet node aborted the server.

**Cause.** Quiet nodes left memory as soon as their bytes were in the kernel's cache. The sync came afterwards, and its failure was ignored.

**Fix.** The temporary file keeps each region in memory, and serves it from there, until a sync has succeeded. After a failure it writes them again, and nothing more is moved until that works (`disk/scratch.rs`).

**Test.** `nothing_leaves_memory_while_the_disk_fails_to_sync` in that file.

**Cost.** Up to 8 MiB of memory for a replica while it moves nodes, which the kernel held before.
