# Two members of a zone that nobody could call passed the lead to each other

**Status:** fixed

**Found by.** A tester, who was given [the fix for one such server](leader_that_nobody_can_call_stops_every_write.md) to break.

**How it showed.** Writes waited four seconds, or failed.

**Cause.** The leader chose its successor by its own calls alone.

**Fix.** It prefers a member that is in another zone, and is not the one from which it got the lead. A minority of five members is two, so the second rule also covers servers without zones.

**Test.** `failover::a_leader_hands_over_to_a_last_resort_only_if_there_is_no_other`, in the simulation of the Raft group, and the test in `catalog/member.rs`. The tester's script was run by hand, since it judges by the time that writes take.
