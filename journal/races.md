# The commit settles the races for a write's nodes

**The problem.** A gateway looks up a write's nodes, stores the parts and then commits. If one new node had been created meanwhile, or one old node might have gone idle, the catalog refused the whole write.
A review found both ends of that. On a busy `--drop-idle` graph, 6 of 6 writes of 100,000 edges were stored again and again until their deadline, and then blamed a missing majority.
And 64 writers that shared 1% of their new nodes fell from 1,119 writes a second to 438.

**The decision.** A write's parts are right whether or not its doubtful nodes exist. The commit lists those nodes, the catalog works out which exist, and the log tells the replicas
(`crates/catalog/src/races.rs`). This is format version 9.

**The result.** The large writes commit (`crates/cli/tests/promises/races.rs`). With the old format the same test lost 66 attempts at one gateway, and never committed its first write.
The 64 writers now keep 97% of their rate, against a target of 80%: 2,080 writes a second with shared nodes, and 2,144 without ([benchmarks/writes](../benchmarks/writes#writers-that-share-new-nodes)).

## The options

Only the last was built. The numbers for the others are arithmetic. With a million nodes and a window of ten minutes, some 300 of a large write's own nodes reach the horizon each second.

| | |
| --- | --- |
| Redo only the nodes concerned | An amendment takes a store and a commit, about 30 ms, in which nine more nodes reach the horizon. It would almost never win either. |
| Create the nodes first, in a write of their own | They would appear in an earlier epoch than their edges, and would stay if the write failed. |
| Give a write that has lost the next turn | It is the least code. But every writer that moves the clock would wait for a large write's store, and for a timeout if its gateway died. |
| Have a write wait at its gateway for the one that creates its node | A chain of writes that each share a node with the next would commit one at a time. It does nothing about idle nodes. |
| Revive an idle node under its old handle | No other partition would need to hear of it. But caches and old epochs know a life by its handle, and it does nothing about new nodes. |
| **Settle at the commit** | No write waits for another. It costs a spare row for each node that is about to go idle, and a longer command. |

## What the catalog has to know

It holds no graph data, so it cannot look up whether a node is alive. For a node that was missing that is easy: every write lists the nodes that it creates, and the catalog remembers ten seconds of those.

A node that was found, and whose activity is now outside the window, is harder. It is idle unless another write has refreshed it since, and listing every node of every write would send all edges through Raft.
So a write lists only the nodes within a margin of the horizon, and reports the oldest activity among the rest. If every commit since the look-up reported a later one than this node's, none of them can have named it
without listing it. Otherwise the catalog cannot tell, and refuses. So the margin bears only on how often a write is stored again. It is what the clock moved in the last ten seconds, and between 1/64 and half of the window.

One function, `is_alive`, now holds the rule for the owner, the directory and the catalog. One function at the gateway tells the owner and the directory of a row.

## Agreeing on a partition

A node's edges are stored, before the commit, in the partition that the gateway chose. So two writes can share a node only if they chose alike. Placing by hash would do that, but it [cuts 72% of the edges, against 51%](births.md).

Small writes meet at one gateway, which remembers its last seconds of choices, and that costs no call. A write that has lost once, or a large one with nodes near the horizon, first claims its choices in the catalog.
A claim blocks nobody. A write that chose otherwise is refused once, claims in its turn, and learns the partition. Claiming for every write would add a Raft entry to each.

Claims lapse, so a refusal was no longer final by itself: a late copy of a refused commit could have been accepted after its writer had been told that nothing was written. The catalog now remembers the attempts that it refused.

## Errors

"No majority" was what any timeout said. Now it takes a server that reported a failure. A timeout without one says only what was being waited for, and one that follows lost attempts names those.

A test of idle nodes had been changed to put up with `WriteInDoubt`. The cause was not a race. The client had asked a second gateway, and gave up on the first as soon as the second refused. It now waits for both.
At first it waited until the deadline if the first stayed silent. [An audit](audit.md) found that this broke the limit of three seconds on a write during a fault, so the wait now ends 2.1 s after the call began.
Our own test had demanded the longer wait. Its replacement, which two independent readers checked, wants both a late refusal to be heard and a silent gateway to be given up. It fails without the limit.

That test then failed in 38 of 96 runs on a busy machine, and it was right to. When the paused server led the catalog, a healthy gateway had to wait for the election. After 0.7 s the client
sent a second copy, to the paused server, which left the outcome in doubt although a gateway had refused the write. Now a second server must answer a ping before it gets a copy. That costs one round trip,
and only after the first gateway has been silent or has failed. A refusal that comes late also leaves the other copies 0.3 s, since gateways that waited for one election answer together. The unchanged test passed 96 of 96 times.

A review found two holes in that. A ping to a paused server fails after six seconds, when the connection gives up, and the client took any end of the ping as leave to send the copy.
And a write that was refused for lack of memory waited for that ping, although it would not have sent another copy. Now a failed ping is a failed attempt that adds no doubt, and a call ends
as soon as it is worth no further copy and no server holds one. Those rules are now a state machine without I/O, `Progress`, apart from the loop that sends.

One more test then got an outcome in doubt where it expected a refusal, once, on a very busy machine. The client meant to leave 200 ms for a refusal to come back, by giving the server an earlier gRPC deadline.
But the gRPC library cancels the call at that deadline, at both ends, so the 200 ms were never used. All that was left was the server's own margin of a tenth, which for a late copy is 40 ms.
The gRPC deadline is now the caller's real one, and the server's earlier one travels in a header of its own. Servers give up at the same moment as before. We found this by reading, since 48 further runs of the unchanged test did not fail.

## What is left

- A write that cannot create a node is still refused if that node goes idle, and then fails with `UnknownNode`, which is true.
- A write that takes more than ten seconds from its look-up to its commit, on a graph where others create nodes, is refused as before.
- Above 3,000 writes a second there are several gateways, and writes that choose differently at two of them still lose once. We have not measured that.
