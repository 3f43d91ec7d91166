# Reading a server on the same host

**The problem.** When a trainer and a server shared a machine, every row was still copied four times through a socket.

**The decision.** The trainer shares its batch's matrix with the server, which writes the rows straight into it.

**The result.** A row is copied once. In one run on 8 cores that gave 92 batches a second, against 76 over sockets.

## Background

The baseline moved every row through a loopback socket even when trainer and server shared a machine:
gather into a buffer, copy into the kernel, copy out, scatter into the matrix. That is four copies of
90 MB, and it made 41 to 51 batches/s on 16 cores, at 310 to 380 ms of CPU a batch.

## Options

**The client maps the server's data and reads it itself.** This is what DistDGL does, and what we
first planned. Reasoned about and not built. The imported files are easy, since they never change. But under the
write load the hottest rows are the ones rewritten most, and nearly every hot list has a written tail, so
the deltas would have to be in shared memory too, with versions, and with reclamation that a frozen
client cannot hold up and a killed one cannot break. Every client would also hold a map of data that its
token might later lose the right to.

**The server maps the client's matrix and gathers into it.** Built, and kept. The client sends its array
as a sealed memfd beside the request, over a Unix socket, with each row's place. It is one copy, the same
as the first option. Storage stays private and knows nothing of it, the server checks the right on every
connection, and one batch is gathered by as many cores as there are servers without any thread pool.

Its one danger is the mirror image of the first's: a server that was paused, and given up on, wakes and
writes. It writes the bytes that are already there, since every replica gives the same ones, but the user
may have normalised `x` in place by then, or the array may be holding the next batch. Three answers:

| answer | cost |
| --- | --- |
| copy the batch to a fresh array after any abandoned call | a copy and a new array, just when the batch is already late |
| always hand over a copy-on-write mapping | 1.3 ms a batch on huge pages, 14 to 24 ms without; and 100 to 300 ms for a user who writes to all of `x` |
| hand over copy-on-write only after an abandoned call, and reuse the array only once that server has hung up | nothing in the usual case |

The figures are from a 96 MB probe on a busy machine. The third was kept. A `fork` has the same shape,
since a child would see its parent reuse the array, and gets the same answer from a fork handler.

## Huge pages

Shared memory gets 4 KiB pages by default, and each of eight servers walks the whole array. In the probe,
a second process's first pass over it took 32 to 54 ms on small pages and 0.7 ms on huge ones.
`MADV_COLLAPSE` gives them to a memfd without any system setting. The first try failed with `EINVAL`, and
looked like a refusal; it was only that the mapping did not start on a 2 MiB boundary.

### The first batches

On a fresh cluster 30 reads once failed in a warm-up, saying that no majority had answered, and that every server was well. The time had gone by in
the trainers. We guessed at memory that the virtual machine had never used, which cost 4 to 8 s a gigabyte at times. But the larger cause was ours: we
asked for each huge page with a call of its own, and every such call waits for all cores, and for the calls of other processes. Now one call
collapses the whole array. In a probe on 16 busy cores, 32 processes that each made 106 MB took 12.8 to 13.6 s before, and 0.2 s after.

The median wait of the first 32 batches of 16 trainers, in seconds, in alternating runs on a machine whose host was busy:

| | a call for each page | one call |
| --- | --- | --- |
| same host | 3.9, 2.5, 2.9 | 1.8, 2.0, 1.5 |
| sockets, where the cache is collapsed | 2.1, 3.0, 1.6 | 0.8, 1.3, 0.8 |

The last figures also had the cache get its memory only after the first batch. Alone, on a quieter machine, that made 0.38, 0.52, 0.19, 0.20 and 0.21 s of
1.29, 0.38, 0.24, 0.32 and 0.38. The two overlap, and it needed three more flags, so it was not kept. A read that runs out of time with no server at fault now says so, and
how long it waited for servers.

## Streaming stores

Copying random 256-byte rows into a large matrix, in ns a row, on an 8-core virtual machine:

| | one core | eight at once |
| --- | --- | --- |
| ordinary stores | 17 | 27 to 50 |
| streaming stores, prefetching 8 rows ahead | 24 | 31 |
| streaming stores, 16 ahead | 16 | 24 |
| streaming stores, 32 ahead | 10 | 24 |

With every core busy the memory's bandwidth is the limit, and streaming stores save reading each line
before overwriting it. They are used wherever rows are a whole number of cache lines.

## What it bought

On those 8 cores, on M with writes: 92 batches/s and 5.4 MB over sockets, against 76 and 37 MB for sockets
with a pooled cache. One run each; `git show f4dec0a:benchmarks/one-machine/README.md` has the alternating runs on 16 cores.
