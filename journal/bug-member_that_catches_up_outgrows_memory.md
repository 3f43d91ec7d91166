# A small member of the catalog outgrows its memory as it catches up

**Status:** open

**Found by.** An independent review of earlier fixes.

**How it showed.** An independent review found it along with [a related bug](bug-needed_member_is_killed_by_new_nodes.md). Two of five members had 100 MiB, and fell behind at under 50 MiB while the others took 7.8 million new nodes.
Then one of the others died. Both small members took what they had missed, and held 220 MiB, although one of them would have been enough.

**Cause.** There are two, of about the same size. A member holds its log in memory, and a snapshot replaces the log only a minute after it was taken, so that a restore can undo that minute. A member that is needed must take all of that log before anything more can commit.
And the catalog's state lists the new nodes of the last 40 seconds, up to 4.2 million of them at 16 bytes each (`catalog/src/races.rs`). Every member must hold the same list, since commits are decided by it.

After the script's 5 million new nodes, the members peaked at 192 and 196 MiB. The log took 73 MiB, and there was no snapshot. The list took 85 to 95 MiB, of which 64 are its contents. The rest of the process took 25 to 40 MiB.

**Fix.** None yet. These changes were built, measured with the script's workload, and left out:

| change | peaks of the two small members |
| --- | --- |
| none | 192 and 196 MiB |
| Snapshots replace the log at once, so that a member which is far behind gets the leader's snapshot. | 188 and 191 MiB |
| As above, and a member that is short takes snapshots and drops its log as it goes. | 286 and 302 MiB |
| The state lists only 400,000 nodes. | 98 and 112 MiB |
| The state lists only 400,000 nodes, and snapshots replace the log at once. | 61 and 61 MiB |

A snapshot does not help by itself, because it holds the list once more (50 MiB), and is copied to be written. Only the last change fits. But it gives up the minute that a restore can undo, and a write is sent back to its look-up if 400,000 nodes were created since.
It also changes what the catalog decides, so it needs a format version. Letting only one of the two members step in was not built, since that one would pass its limit just the same.

Refusing new nodes from then on does not help, since these were committed before. Refusing them earlier would let one small server stop writes that the others have room for. A fix has to keep both the log and the list on disk.

**Test.** `python/tests/known_bugs/4-memory-and-disk/member_that_catches_up_outgrows_memory.py`, which is expected to fail.

**Cost.** None.

**Review.** There is no fix to review. The script showed the bug in three of three runs.

**On format 11** the peak is 195 MiB, as before. Two more designs were rejected on paper. A needed member could decline entries that do not fit, but the catalog would then stop for good, since the list empties only as entries commit.
And the log and the list could be mapped from files, but so would the snapshot and the log at a restart have to be, and a failing disk would then kill the process.
