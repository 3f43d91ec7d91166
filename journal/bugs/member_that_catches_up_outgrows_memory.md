# A small member of the catalog outgrows its memory as it catches up

**Status:** fixed

**Found by.** An independent review of earlier fixes.

**How it showed.** An independent review found it along with [a related bug](needed_member_is_killed_by_new_nodes.md). Two of five members had 100 MiB, and fell behind at under 50 MiB while the others took 7.8 million new nodes.
Then one of the others died. Both small members took what they had missed, and held 220 MiB, although one of them would have been enough.

**Cause.** There are two, of about the same size. A member holds its log in memory, and a snapshot replaces the log only a minute after it was taken, so that a restore can undo that minute. A member that is needed must take all of that log before anything more can commit.
And the catalog's state lists the new nodes of the last 40 seconds, up to 4.2 million of them at 16 bytes each (`catalog/src/races.rs`). Every member must hold the same list, since commits are decided by it.

After the script's 5 million new nodes, the members peaked at 192 and 196 MiB. The log took 73 MiB, and there was no snapshot. The list took 85 to 95 MiB, of which 64 are its contents. The rest of the process took 25 to 40 MiB.

**First tries.** These changes were built, measured with the script's workload, and left out:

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

**On format 11** the peak is 195 MiB, as before. Two more designs were rejected on paper. A needed member could decline entries that do not fit, but the catalog would then stop for good, since the list empties only as entries commit.
And the log and the list could be mapped from files, but so would the snapshot and the log at a restart have to be, and a failing disk would then kill the process.

**Fix.** We were wrong that both must be on disk. The last row of the table fits, and its costs need be paid only where there is a small server.

- From version 12 the state lists one node for every 512 bytes of the smallest server's memory, between 131,072 and 4.2 million. The roster already had that figure (`catalog/src/races.rs`).
- The leader *offers* a snapshot with the entries, if the member lacks more of them than a snapshot and 4 MiB together. A member that is short and needed takes the offer. Only then does the leader end its snapshot's delay and drop its log (`replication/src/room.rs`, `trimming.rs`).
  An earlier release makes no offer and takes none, so this needs no version.

One run with these two changes still went from 83 to 134 MiB. We blamed the delayed snapshot, which may have a longer list and could be sent before the new one. It is now held back, but two of three runs then reached 150 and 182.
The cause was that the killed member had led. The offer went by the commit in the request, which a new leader leaves empty, and now goes by the leader's own store.

Three more runs peaked at 101 to 114 MiB in their first second, long before the fault. The small servers now hold readers, and promised those memory by a measurement from before the script lowered the limit. With a pause of 0.6 s they peaked at 52 to 67.
So a step of 4 MiB or more now waits for a new measurement, if 32 MiB have been promised since the last (`headroom/promise.rs`).

The unchanged script then peaked at 54, 59, 65 and 72 MiB in four runs of a debug build.

**Test.** `test_budget.py::test_a_small_member_catches_up_within_its_memory_after_millions_of_new_nodes` has the script's load and limit, and also demands a commit after the fault. `replication/tests/memory.rs` and `catalog/tests/catalog/races.rs` each test one half.

**Cost.** A restore from the leader's log, or the small member's, cannot undo the minute before such a snapshot. With servers of 100 MiB and 100,000 to 300,000 new nodes a second, the log was a tenth to two fifths longer, since more writes were sent back to their look-up.
A limit that is lowered reaches the roster within two seconds, and the list is long until then.

## It came back on a busy machine

In one run of all tests the members peaked at 87 and 101 MiB. We traced memory and the size of the log while a large member was paused for three seconds in every seven, as a busy machine may do. One small member then reached 111 MiB.

**Cause.** Each pause made it needed, so it took a few megabytes of entries, which were too few for the leader to offer a snapshot. Its own snapshot waited for its minute, and it was never relied on for the 45 s that end that wait. Its log grew to 32 MiB.

**Fix.** A member that has used half of its spare 32 MiB replaces its log with a snapshot at once, if the log is the larger (`replication/src/trimming.rs`). The same run then peaked at 74 and 81 MiB.

**Test.** `a_needed_member_that_runs_out_of_memory_drops_its_log` in `replication/tests/memory.rs`. The test above allows no more than 100 MiB again.

**Cost.** A restore from that member's log cannot undo the minute before.
