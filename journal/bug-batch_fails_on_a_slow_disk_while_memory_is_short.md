# A large batch starves beside smaller readers when rows come from a slow disk

**Status:** open

**How it showed.** In an independent audit, servers that were short of memory had disks of 3,000 reads a second. Every batch of 1,024 seeds missed its five seconds, while smaller reads went on.
[memory.md](../docs/memory.md) says that reads go on, and that a server slows down gradually. No answer was wrong, and the error names the memory and the disk.

**Cause.** The batch needs about 2,400 disk reads, and takes 0.3 s alone. Beside four readers of scattered rows it fails, although a fifth of the disks' reads would serve it in under two seconds.
By reading, not by measuring: a call fetches 256 KiB of rows at a time and waits for them (`graph/src/rows/gather.rs`). For the batch those lie together and take a few reads, and for a reader of scattered rows they take up to 256 at once
(`graph/src/machine/direct.rs`). The disk serves reads in order, so each of the batch's hundreds of turns waits for hundreds of the others' reads. A fix must share the reads under way between calls, and keep a deep queue on a fast disk.

**Fix.** None has been tried. [Reading neighboring rows together](bug-short_of_memory_reads_fail.md) cured a reader that is alone.

**Test.** `python/tests/known_bugs/4-memory-and-disk/batch_fails_on_a_slow_disk_while_memory_is_short.py`, which is expected to fail.

**Cost.** None.

**Review.** Not yet reviewed.
