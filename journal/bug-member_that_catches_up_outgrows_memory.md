# A small member of the catalog outgrows its memory as it catches up

**Status:** open

**Found by.** An independent review of earlier fixes.

**How it showed.** An independent review found it along with [a related bug](bug-needed_member_is_killed_by_new_nodes.md). Two of five members had 100 MiB, and fell behind at under 50 MiB while the others took 7.8 million new nodes.
Then one of the others died. Both small members took what they had missed, and held 220 MiB, although one of them would have been enough.

**Cause.** A member holds its log in memory, and a snapshot replaces the log only a minute after it was taken, so that a restore can undo that minute. A member that is needed must take all of that log before anything more can commit.

**Fix.** None yet. Refusing new nodes from then on does not help, since these were committed before. Refusing them earlier would let one small server stop writes that the others have room for. A snapshot in place of the log would give up
the restore's minute at that member, and still holds the new nodes of the last 40 seconds. A fix has to keep the log and those nodes on disk.

**Test.** `python/tests/known_bugs/4-memory-and-disk/member_that_catches_up_outgrows_memory.py`, which is expected to fail.

**Cost.** None.

**Review.** Not yet reviewed.
