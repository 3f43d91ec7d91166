# Full disks

**The problem.** Three disks of 300 MB that Shoal had filled never recovered. Parts are deleted only when the catalog says so, and the catalog
needs space to say anything. One dead server also made the others keep every part for twenty minutes, which filled them at 1.2 MB/s of rewrites.

**The decision.** A server keeps a reserve free, and refuses writes before it touches that (`replicas/space.rs`). Near the reserve it drops the parts that it
has in a checkpoint, whoever else may want them. A small ballast file covers a disk that something else has filled (`ballast.rs`).

**The result.** On real file systems of 100 MB (`crates/cli/tests/small_disks.rs`), writes are refused with a clear error, reads go on, all three
servers restart, and writes resume once the pins that held the space are gone. With one server dead, 150 MB of rewrites go through.

## How large a reserve

| option | why, or why not |
| --- | --- |
| A share of the disk, such as 5% (reasoned about) | A laptop with 40 GB free of 1 TB would refuse a graph of 10 MB. |
| A setting (reasoned about) | Nobody would know what to set, and the need grows with the graph. |
| **64 MiB plus an eighth of the replicas, at most a quarter of the disk** | It follows what compaction needs: a checkpoint of each replica, and a second copy of what it rewrites. |
| The whole reserve as a real file (reasoned about) | It would survive other programs, but only until it is released. So only the catalog's few megabytes are held that way. |

Free space is measured twice a second, and each store is subtracted in between, so a burst cannot overshoot.

## Who decides to give up on an absent server

We first meant to have the catalog cut its log early. But that needs the catalog, and a full disk is local knowledge. It turned out that no new
protocol was needed. A part that this server has in a checkpoint is as durable there as in the part store. A peer that asks for it is already told of
the checkpoint instead, and copies it. So the decision is one more rule in the sweep. The write path's simulation runs its random faults a third time
with every disk short of space.

Parts are otherwise kept for a minute after their write began, in case it has yet to commit. Once the log is cut, a committed part looks just like
that, so a server remembers the last minute of epochs.

## Three things that would have refilled the disk

- A server that refuses writes still applies those that its two peers accept, and checkpoints them. Below half the reserve it stops fetching
  them. It may fetch a sixteenth of the reserve first: if two disks fill at once, both must still get the last acknowledged write, or reads would stop.
- Compaction is paid for by writes, so with writes refused nothing would ever expire from the disk. A server at its reserve compacts fully whenever
  the horizon or the pins have changed, and again after waits that double. At first it did so only once, and a test on an overloaded machine then
  stayed short of space. We think that a read still held the old files.
- The planner would rebuild a dead server's replicas on the emptiest servers by count, however full their disks. A server now tells the catalog when
  it is short of space or a copy did not fit, and the move goes elsewhere.

## Two ways in which a full disk stayed full

The test with pins failed in 12 of 16 runs, eight at a time on ten cores, and in none of 108 after the fixes below. The rate varied: in
a second batch before the fixes, at least 10 runs passed. Listing the folders at each failure showed two causes.

- **The checkpoint did not fit.** A fast writer stored 60 MB of parts before the first checkpoint. Parts go only after a checkpoint, which needed
  another 60 MB, so it failed for ever, with or without pins. Now what the replicas hold only in memory is subtracted from the free space, and a
  part counts twice between measurements.
- **Failed writes filled the server that had room.** While two servers refused, the third stored every attempt, and had 70 MB of parts that it had
  to keep for a minute. Now a gateway remembers which servers were full. A write that needs one of them goes to those first, and to the rest
  only once enough of them have taken it. A message that withdraws a failed write's parts would also do, but it needs a change to the protocol.

One limit remains, which we reasoned about and did not see. A checkpoint writes even the rows that have expired, so if another program takes the room
that was counted for it, the server stays full until that room is given back.

## Full memory, and a second graph

An independent audit wrote edges until servers with a limit of 500 MiB held 707. A real limit would have killed all three replicas, at every start. It also
imported a second graph that took the first one's reserve. Each graph had its own estimate of the disk, and each partition of an import was checked alone,
against half of a reserve that did not count the other graphs.

A server now has one estimate of its disk and one of its memory (`replicas/headroom.rs`). With a limit of 256 MiB, a server used to pass it after 138 writes of about
a megabyte. Now writes are refused, all three servers restart within the limit, and writes resume when edges have expired (`crates/cli/tests/full_memory.rs`).

| what counts as full (reasoned about) | why, or why not |
| --- | --- |
| The replicas' own estimate of their size passes the limit | It misses the catalog's keys, the allocator's waste and trainers on the same machine, and the kernel counts all of those. |
| Less is free than the tenth that rows leave | A laptop with 1.5 GB free of 16 would refuse writes to a graph of 10 MB. |
| **What the kernel says is free, with the rows counted as free, is under a reserve that grows with the lists** | It follows what compaction needs. Opening a replica reads its whole log into memory, so the logs' size is subtracted too. |

The first version refused even a tiny graph on a server whose limit was below the size of the process, which a test of reading rows from disk found. Refusing cannot help there,
so the first 16 MiB are always accepted.

A replica that is arriving holds a *claim* on the disk and memory that it will take, so that partitions which each fit cannot overfill a server together. Rows give way
to claims, and writes ignore them: if writes take the room, the import stops. An import fails if any server is full, although two replicas would do, because the third
would later copy the partition from its peers under the lenient rule for repairs. That can still happen to a server that was down during the import.
Servers on one machine do not see each other's claims.

The report that servers send each other has one field for why writes are refused. A lack of memory goes there too, so that no format changes.

## A ballast without weight

The ballast was created and then allocated, so a kill between the two left an empty file, and a restart on a full disk had nothing to release. It now gets its name
by a rename, and a server looks at it before its first write at a start. The server's other files are renamed into place, or carry a checksum that a torn file fails.

## Found on the way

The new timing exposed two old faults in the simulation's scripts. A freshly copied replica still had expired epochs until its follower first ran, which no
client could see. And a write's error named the server's data folder, which also made runs differ from their replays.
