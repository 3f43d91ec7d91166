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

## What it gains

[The results](../benchmarks/history#through-a-kill-and-a-wipe) are single runs, and the changes were not run apart.

- **With one cursor, trainers keep 96%** through a kill and a wipe. The old build was not run that way, so it is not known how much of that is new.
- **With four cursors at six times the memory, nothing was gained.** A rebuild took 16 s in place of 23, but the rate was the same through a wipe, and through a kill it was 9.6 in place of 12.2. Two servers cannot hold three servers' slices.
  And four cursors took about 20 s to get from cold to their full rate, with either build. Eight batches then come together every four seconds, by which time the benchmark's cursors have moved on.
- **Rehearsals converge quickly where the slices fit.** On a tenth of H, a keeper's reads of the disk fell from 2,003 for 24,000 nodes to 4 for 5,900 in 1.7 s. On all of H with four cursors, they took 5 s after the kill, and none ended after the wipe.

**A wrong guess** was that the stand-in's share of memory caused the collapse. With four cursors it is the lack of any memory to share.

**What stands in the way.**

- Reads from a cold server fill the disk that should be loading its slices. Loading should go first. Not tried.
- A stand-in counts as read for three seconds after a piece has ended. Batches that come every four probably end a rehearsal early.
- `shoal check --long-history --seed 2` passed on two cores with a large share of them, at a load of about 170. With an ordinary share, at a load of 156 to 279, its drain again took over 60 s, and reads missed their 3 s too. Drained replicas then still caught up behind the reads.
  Without that, at a load of 97 to 160, every drain ended in time, but the check **failed** on 102 late or failed calls, and a write stalled for 23 s. Leaders stepped down over twenty times for want of answers, probably for lack of CPU.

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
Nothing waits for such a replica. So readers are now copied one at a time, and are opened and catch up behind the reads. So do replicas that move to even out the load.
At first that went for every move, as in [the measurement](../benchmarks/recovery). But reads may be waiting for a lost replica, and an operator for a drain.

On two crowded cores, with 300,000 nodes and 40,000 new edges a second, it is not enough. Twice the servers there apply twice the writes on the same cores.

| batches/s, in one noisy run each | calm | a zone is rebuilt | it returns | the cluster doubles |
| --- | --- | --- | --- | --- |
| without these two changes | 17.8 | 24.8 | 14.9 | 5.2 |
| with them | 30.8 | 28.6 | 14.9 | 8.7 |

A profile of a copy is flat. Most of it is the kernel's: page faults of fresh buffers, and sockets, on threads that outrank the reads.
