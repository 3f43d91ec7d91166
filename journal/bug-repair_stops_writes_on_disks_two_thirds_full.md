# One server's repair stops writes on disks that are two thirds full

**Status:** open

**How it showed.** In an independent audit, one of three servers was away for 50 s, and a server was then repaired from its peers. Those lost over 100 MiB of their 520 for up to half a minute, and writes were refused
with "the disk is nearly full". The same load with no fault had no write refused. 3343da7 does the same. Nothing is lost, and writes resume by themselves, but [faults.md](../docs/faults.md) says that clients see nothing.

**Cause.** Not traced in the code. The room goes at the pace of a compaction of rows, and comes back some time after it. It may be that the replaced files are still held for a copy or for an earlier checkpoint.

**Fix.** None has been tried.

**Test.** `python/tests/known_bugs/4-memory-and-disk/repair_stops_writes_on_disks_two_thirds_full.py`, which is expected to fail.

**Cost.** None.

**Review.** Not yet reviewed.
