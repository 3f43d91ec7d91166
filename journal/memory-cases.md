# The cases of a server's memory

[docs/memory.md](../docs/memory.md) had gained a sentence with each fix, until it listed the code's branches. It now says what an operator sees and does. These are the cases that it left out.

## Room besides the tables

- **Twenty minutes of this server's share of the writes, on disk.** Writes are kept as they arrived for about a minute and a half, and for up to twenty minutes while a server is down.
  Each also takes about 800 bytes of memory meanwhile. If that would take an eighth of the memory, or the disk runs short, the oldest go and the absent server will [copy its replicas](../docs/storage.md#repairs).
  A partition that has [lost two replicas](../docs/faults.md#two-replicas-of-a-partition) keeps its last writes until a majority has saved them.
- **A second copy of the longest neighbor list, in memory.** Compaction loads the new list while reads still use the old one. For a merchant with 5 million edges that is 20 MB, or 100 MB with times, plus
  the edges' ids and attributes. `shoal plan` does not know your longest list. If the copy does not fit, the server refuses writes, and says how much it keeps "for compacting the longest lists".

A list and those that are [stored with it](../docs/storage.md) may have 17 billion entries together.

## The reserve

Like [its disk](../docs/faults.md), a server's memory has a *reserve* that writes may not use, so that the server can always compact and restart. It is 32 MiB (an eighth of a server of under 256 MiB), plus half of the memory that must fit (up to 96 MiB),
plus another eighth of that, and never more than half of the limit. Memory that holds feature rows or sealed entries counts as free. What the replicas will need to save, compact and reload their data does not.

## Large writes

Writes of over 4 MiB take turns across the cluster, in the order of their arrival. One that cannot fit is refused without being read. For that, a caller of plain gRPC gives its numbers of edges and rows in a
header, as in `shoal-counts: 1500000,60000`. Once a write has found the memory full, others of its size wait for a turn for only a second. But a write that waits behind ones that commit is refused only after them.

One small server does not refuse a write for the others. If two replicas have room, the write commits, and the third falls behind until it has room too.
But every member of the catalog needs 128 bytes for each new node of a write that creates more than 131,072, and up to 30 bytes for each node created in the last two minutes.
A member that lacks the second falls behind in the catalog too. If the others cannot commit without it, writes that create nodes, or name nodes that are about to be dropped as idle,
raise `Unavailable` until another member is back, or for about two minutes. A server of under 2 GiB also makes slow writes start again more often, if others create many nodes. So give the servers like amounts of memory.

## Large reads

Reads in progress share a sixteenth of a server's memory, and further calls wait their turn. A read that needs more, such as one that takes every neighbor of a hub, reserves it as a write does.
If no replica has the room, the client asks for fewer nodes at a time, and reads a whole list in pages. It raises `InvalidArgument` only if it samples a part of one node's neighbors, and no replica has room for that part.
Those take 40 bytes each, plus about seven times their times, ids and attributes, and may have a quarter of a server's memory, up to 4 GiB.
