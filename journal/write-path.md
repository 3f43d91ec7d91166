# The write path: what it waits for, and how we know that it is right

**The problem.** A write must be durable and atomic whatever fails, and its writer must be told truthfully whether it happened.

**The decision.** Wait for a majority of every partition that the write touches, and treat only the catalog's answer as final. Test this by deterministic simulation.

**The result.** 13,000 simulated runs found no violation. The tests caught 13 of 15 planted bugs at first, and now catch all of them.

## Background

A gateway looks up a write's nodes, stores a part at each partition's replicas, and has the catalog
commit. This entry is about the choices inside that frame. What it costs is in
[write-cost.md](write-cost.md). Alternatives were reasoned about unless they have figures.

## Choices

**A partition that is only asked must have a majority too.** One replica can say where an id lives,
and the first sketch stopped there. But promise 5 counts that partition as touched. So the store round
also calls the replicas of partitions that have no part, which costs a write of thousands of edges
nothing, as it calls them all anyway.

**Unknown nodes are asked about twice.** Nodes are never removed, so an answer from any epoch settles
an id that was found, and the common write needs no word from the catalog before its commit. An id that
was not found may have been created by a write that has just been acknowledged. Only for those does the
gateway get the newest epoch from the leader and ask again.

**No cache of the directory in gateways.** It would be exact, since the import never changes. But a
write names 4,200 ids, some always miss in every shard, and so it would save bytes and not one call.
A gateway does remember the nodes that it has just created, which [saves a second look-up](write-cost.md).

**Push-back is part of the receipt.** A server says which of its replicas are keeping up, and a
partition is ready only when a majority is. The same rule keeps a replica that is catching up from
counting, so in the trap a write fails as a read does, and is not acknowledged only to stay invisible.
"Keeping up" first meant at most 80 epochs behind. That is two seconds of the reference load but more
than a minute of 64 MiB writes, so it is now the age of the oldest unapplied epoch, in catalog time.

**A refusal is final, and silence is doubt.** The first gateway remembered any unanswered commit and
turned every later failure into `WriteInDoubt`. That went once the catalog made its refusals hold for
every copy of a commit, however late. Parts that are stored again get a new name, so no name ever has two
contents or two sets of receipts.

**A gateway tries until the deadline**, and not for a fixed short time, so that a restart costs a
writer only time. The risk is that writes to a dead partition use up the room for all others. The room
is 64 MiB or 1,024 writes, which is about seven seconds of the whole reference load on one gateway.

## The simulation

`crates/server/tests/simulation` runs the real gateways, part stores, replicas and catalog state machine
on one thread under tokio's paused clock. We had expected to need an in-memory replica, or turmoil's
sockets. Three small traits were enough (`replicas/ports.rs`), and the files are real, so wipes, rollbacks
and flipped bits are done to the very bytes that production reads. Only the sync of parts is made up:
a loss of power tears each file somewhere after what was synced.

One thing stood in the way of replay. tokio's `watch` wakes its waiters in a random order that a test
cannot seed. The write path now waits for the catalog through its port, and for parts on a `Notify`. A
test runs seeds twice and compares a hash of every event and its time.

A run has 3 to 6 servers, three writers, and about 22 faults: kills, power loss of one or all, wipes,
rollbacks, flipped bits, one-way cuts, loss, delays of up to 90 s, freezes, failing and slow disks, a
catalog without a majority, moves and pins. At each commit it looks for the parts in the synced bytes of
a majority. Between faults it compares every serving replica with a model, at its newest epoch, an older
one and each pin. At the end all must heal, and the log and the part stores must drain to nothing.

**The result.** 10,000 runs, with 218,417 faults, 520,235 writes and 9,192 refused commits: no violation. Three writers
seldom meet at a gateway, so a second kind of run has six that keep to one and share its rounds. 3,000 of those, with
65,755 faults and 243,062 writes, found none either. Both were run at 51713af. `make simulate-writes` runs 10,000 of each.

**It passed at the first attempt, which proves nothing**, so we planted bugs, one at a time, before there were rounds:

| planted bug | scripts that failed | of 100 random runs |
| --- | --- | --- |
| parts are not synced | 16 | 100 |
| a failed sync is ignored | 1 | 19 |
| the catalog counts an old incarnation's receipt | 1 | 3 |
| a replica answers before it has caught up | 1 | 48 |
| a missing part is skipped | 2 | 77 |
| a cut in the log is ignored | 2 | 8 |
| pins are not retained | 1 | 47 |
| fetched parts are not stored | 1 | 1 |
| parts are dropped before the fence | 2 | 0 |
| the applied epoch is reported as a checkpoint | 0 | 4 |
| a commit in doubt is called `Unavailable` | 2 | 2 |
| a partition that is only asked needs no majority | 1 | 0 |
| the second look-up takes any epoch | 0, now 1 | 26 |
| a later incarnation's answer is taken for a receipt | **0**, now 1 | **0** |
| parts that the log names are dropped | **0**, now 1 | **0** |

Two survived. The last is hidden because a checkpoint comes at about the same age as the fence; it shows
only when compaction stalls. Each now has a script, and so does the stale look-up, whose script had never
staged its race. Random runs and scripts find different things, and we keep both.

**What it does not cover.** Raft, which has its own simulation; gRPC and real threads, which
`shoal check` has; and a loss of power in the middle of a compaction, which is one step here.
