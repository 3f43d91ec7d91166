# A large batch starves beside smaller readers when rows come from a slow disk

**Status:** open

**How it showed.** In an independent audit, servers that were short of memory had disks of 3,000 reads a second. Every batch of 1,024 seeds missed its five seconds, while smaller reads went on.
[memory.md](../docs/memory.md) says that reads go on, and that a server slows down gradually. No answer was wrong, and the error names the memory and the disk.

**Cause.** Not traced in the code. The batch needs about 2,400 disk reads, and takes 0.3 s alone. Beside four readers of scattered rows it fails, although a fifth of the disks' reads would serve it in under two seconds.
So the disk does not seem to be shared evenly between calls.

**Fix.** None has been tried. [Reading neighboring rows together](bug-short_of_memory_reads_fail.md) cured a reader that is alone.

**Test.** `python/tests/known_bugs/4-memory-and-disk/batch_fails_on_a_slow_disk_while_memory_is_short.py`, which is expected to fail.

**Cost.** None.

**Review.** Not yet reviewed.
