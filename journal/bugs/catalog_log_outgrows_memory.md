# The catalog's log filled a server's memory, and kept it from starting

**Status:** fixed

**Found by.** This was not recorded. It came to light during the work on related bugs.

**How it showed.** A server of 300 MiB took writes of 20,000 new string ids, in a graph that drops idle nodes. After three million strings the kernel killed it, and again at its next start.

**Cause.** A commit lists the ids of its new nodes, and a member of the catalog holds its whole log in memory. That was shortened only after 4,096 entries, of which 1,024 were kept, whatever their size. Integer ids fill it too, more slowly.

**Fix.** `replication/src/trimming.rs`. A member also takes a snapshot once the commands after the last one are larger than 16 MiB and than that snapshot, and keeps at most 4 MiB of the commands before it.

A snapshot still replaces the log only after a minute, or the retention time if that is shorter, so that a restore can undo the latest writes. The log therefore holds up to two minutes of new nodes. A member that has no room for them [falls behind](small_server_is_killed_by_larger_peers.md).

**Test.** `crates/replication/tests/files.rs::a_log_of_few_large_commands_is_shortened_too`. Without the fix the log never shrinks.

**Cost.** More snapshots while writes create many nodes, and a member that has been away is then more often sent one. No format changes.

**Review.** An independent review fed new nodes to one or three equal servers of 300 to 500 MiB in control groups, for up to 200 s: integers and strings, with and without `--drop-idle`,
with the default retention and with one second. None was killed, and all restarted within their limits, since their replicas refuse writes in time. A server with two much larger peers
[was killed](small_server_is_killed_by_larger_peers.md). By reading alone, trimming drops only entries that a durable snapshot holds, and the delay for restores applies to its snapshots too.
Each snapshot follows more bytes of commands than the last one had, so they cannot crowd out writes.
