# A small member of the catalog outgrows its memory once the others need it

**Status:** fixed

**Found by.** An independent review of earlier fixes.

**How it showed.** In an independent review, five servers were all members. Two had 100 MiB and no replica, and one of the others was down. Under writes of 20,000 new nodes each, a small one passed its limit within ten seconds.
It also happens if the fault comes after the writes. That has another cause, and [is still open](member_that_catches_up_outgrows_memory.md).

**Cause.** A member that a majority needs [takes every entry](small_server_is_killed_by_larger_peers.md), whatever its memory. Only the replicas refused a write of up to 131,072 new nodes, and here they had room.

**Fix.** Members tell each other whether they are short of memory. One that is short works out whether those with room could commit without it (`replication/src/abstaining.rs`). Gateways ask the members about that in the background, and refuse the writes
that would list nodes in the catalog (`gateway/members.rs`). Neither the leader nor Raft refuses anything, so repairs, drops, pins and other writes commit as before, and no refusal can follow a commit that is in doubt.
An idle log would be shortened only after half an hour, so such a member takes a snapshot after 45 seconds, and writes then resume by themselves.

**Test.** `test_budget.py::test_new_nodes_are_refused_while_the_catalog_needs_a_member_that_is_short`, and the last two tests of `replication/tests/simulation/failover.rs`. In the first scenario, the small members now peaked at 81 to 96 MiB, in feeds of up to eight minutes.

**Cost.** New nodes are refused for up to about two minutes at a time, and so are writes that name a node which is about to be dropped as idle. A gateway that lists nodes asks each member ten times a second.
A member's answer to `Hello` has one more field at its end, which needs no format version. A member of an earlier release is taken to have room.
The status names the server that refuses, but its first line still says that writes work.

**Review.** An independent review wrote the script. A tester who had not seen the fix ran the first scenario, also in the middle of an upgrade from 3343da7. No refused write appeared, no acknowledged one was lost, and repeats and writes without new nodes
were acknowledged during each of 332 refusals. But a gateway of 3343da7 does not ask the members, so writes through it took a small one to 109 and 116 MiB of its 100.
The tester also found that the fix, as first written, refuses new nodes to a graph of 3,000 on servers of 30 to 100 MiB, which breaks [the promise to small graphs](small_graph_is_refused_within_its_grant.md). That is [fixed](small_graph_is_refused_new_nodes.md).

The tester judged the change to the simulation's `Ledger` to be less strict than before. The old one was not wrong, and panicked at any command that was not eight bytes long. It now does so again,
except for the new test's filler of 1 MiB, as the tester proposed.
