# Sealing after an upgrade from format 11 can double the disk in use for a while

**Status:** open

**Found by.** A tester, along with [the bug that stopped writes](upgrade_fills_disks.md).

**How it showed.** 29 MiB peaked at 52. Without the folder `earlier/` the peak was 32, which proves the cause that was suspected.

**Cause.** The checkpoints of the last minute are kept for a restore, with every file that has been replaced since.

**Fix.** None was built. A server gives them up when its disk is short. Doing so sooner would take from a restore the minute that it can undo.

Sealing more slowly would not end it. A small partition has one stripe, which is replaced in one step, and its lists would stay in memory for longer.

**Test.** `known_bugs/4-memory-and-disk/sealing_after_an_upgrade_doubles_the_disk_in_use.py`.
