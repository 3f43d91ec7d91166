# A long history through the loss of a server

**The problem.** While the history does not fit in memory, each partition is read from one replica, its *keeper*. On [H](../benchmarks/history), a wiped server left 0.4 batches a second for the 33 s of its rebuild. Reading the code gave four causes.

1. **The stand-in got no memory for its new duty.** A replica counted as read only with a fifth of the busiest one's reads, and those counts halve in ten seconds. Its disk slows every batch, so its own count grows at a fortieth of the old rate. By arithmetic it was a *stray* for 35 s, and had no right even to memory that nobody used.
2. **The keeper took the clients back cold,** and the stand-in then kept the abandoned slices for 23 s more.
3. **All of a server's replicas were copied at once,** so the third that it keeps was ready only when all were.
4. **Each copy went file by file,** and at its end read every file again on one thread, to make its checksums and parity.

**The decisions.**

- **Loaders' reads of the last second decide who is a stray** (`budget/division.rs`). Memory that the busy replicas' slices do not need goes to any replica that loaders are reading, before old rows that nobody has announced.
- **A keeper rehearses** (`replicas/rehearsal.rs`). It asks the stand-in for a copy of its latest reads, and makes them itself, until it needs its disk about as seldom as the stand-in. Meanwhile the stand-in's reports tell the clients to stay.
- **The copies that a server keeps are urgent,** and its others crawl (`repair/traffic.rs`). Up to eight files are gathered at once, and a sealed file is finished while it is still in the page cache.
- **A history that does not fit gets several partitions for each server.** A client used to work out all keepers in every round, which grows with the square of the partitions, and now does so once for each placement.

## Options

All but the chosen ones were only reasoned about.

| option | why not |
| --- | --- |
| The stand-in exports its heat and its followed nodes | Rows, segments, excerpts and the newest rows each have their own counts, and each would need a way in and out. Repeating reads feeds all of them, and shows when it is done. |
| The keeper refuses reads until it is warm | A client that cannot reach the stand-in would fail. It also costs a round trip in every round. |
| The keeper's own report says that it is cold | Clients do not call a cold keeper, so they would not hear when that ends. They hear from the stand-in all the time. |
| Clients send a second copy of each call to the keeper | A round cancels the calls that it no longer needs, and closes their connections. |
| Other copies stop while an urgent one runs | Peers end a loan after 30 s of silence, and the copy would begin again. |
| Copies get compaction's share of a core (0c3d9ca8) | A copy of small files waits for a core between its jobs, and several files at once hide that. More CPU would come from the trainers. |
| Serving from a partial copy, with the slices' files first | A replica would have to fetch pages from a peer during a read, and could not vote meanwhile. It is the only way to be back in minutes at full size. |

## Readers and moves

In a doubling, every new server copied its three readers at once, and then opened them and replayed up to twelve seconds of the log at the priority of writes.
Nothing waits for such a replica. So readers are now copied one at a time, and a reader or a moved replica is opened and catches up behind the reads.
A profile of a copy is flat. Most of it is the kernel's: page faults of fresh buffers, and sockets, on threads that outrank the reads.
