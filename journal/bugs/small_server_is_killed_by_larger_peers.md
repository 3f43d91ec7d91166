# A small server was killed by new nodes that its larger peers accepted

**Status:** fixed

**Found by.** This was not recorded. It came to light during the work on related bugs.

**How it showed.** One server had 400 MiB and its two peers had gigabytes. Under writes of 20,000 new nodes each, the kernel killed the small one within 20 s, and again at its next start.

**Cause.** Its peers had room, so nothing pushed back on the writer. Two things then grew without a bound.

- A committed part that needs under 16 MiB could always be applied from the budget's allowance, which is meant for steps that free their memory again. Fetching was limited by the parts' size, and new nodes take ten times that.
- A member of the catalog had to take every entry. It holds the log, the recent new nodes and up to three copies of a snapshot.

**Fix.** Committed parts share the allowance once, until half of the reserve is free again (`headroom/promise.rs`). A member that lacks room for its copies declines entries and large snapshots, and
passes on the lead, for as long as a majority goes on without it (`replication/src/abstaining.rs`). Rows and writes leave room for those copies, and the scrub reads the files in pieces.

**Test.** `a_full_server_does_not_apply_small_parts_for_ever` in `promise.rs`, and `crates/replication/tests/memory.rs`. Servers of 300 to 500 MiB in control groups, which died in such runs with only one half of the fix or none,
now outlast a minute of that feed and a restart in the middle of it.

**Cost.** A server is full earlier, by up to a sixteenth of its memory after many new nodes. While a member is behind, the loss of another can stop the catalog for two seconds more. No format changes.

**What is left.** A member that the others need takes every entry, so [new nodes are refused](needed_member_is_killed_by_new_nodes.md) while it is short. It [can still be killed](member_that_catches_up_outgrows_memory.md) by those that it had missed.
And a member takes a few more MiB of log at each restart, before its replicas have filled the memory again. A server of 400 MiB peaked at 385 in its second restart.

**Review.** An independent review added random shortages to the simulation's storms, and no seed lost a command, read an old state or stopped the group for good. It saw both tests fail without the fix.
One seed showed [an older bug](late_piece_cuts_a_snapshot_short.md) in sending snapshots.
It also found that a short member kept abstaining while the others' logs grew but the leader could not yet count their answers. With five members and a deaf leader, the catalog then stood still for 6.8 s.
The member now also takes part once the leader has committed nothing for two seconds (`failover.rs::a_member_that_is_short_of_memory_helps_out_within_three_seconds`).

On five real servers with two members behind, snapshots taken through those were fresh, and writes waited up to 2.8 s after a third was killed or paused. That grows with what the members have missed.
While all five were short, pins were still made and removed. In the simulation, a group whose members are all short stands still for two seconds now and then, and starts in three after a power cut.
