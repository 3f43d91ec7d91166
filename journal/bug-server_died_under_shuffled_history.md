# A server died while its disk was saturated by reads of history

**Status:** open

**Found by.** A run on H, in control groups of 750 MiB, with a build that had tracing and settings for [experiments](disk-reads.md#on-a-machine-of-its-own).

**How it showed.** After two minutes of shuffled times in which almost no batch was delivered, one server's process had ended. Its log and exit status were not kept.

**Cause.** Not known. The kernel's limit is likeliest, since memory that the budget does not count had grown by about 60 MiB. A sixth of H under the same load stayed 100 MiB under its limit.

**Fix.** None. The collapse of the disk's waves that came before it has been addressed.

**Test.** None but `benchmarks/history/run.py`, which now gives the exit status.
