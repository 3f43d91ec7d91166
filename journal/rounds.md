# How a client drives a batch

**The problem.** A batch takes five or six rounds of calls to up to 64 servers, from a Python process that may have one core and may fork.

**The decision.** The calling thread polls its own sockets, with no async runtime.

**The result.** Rows are copied into place while they are still in the CPU cache. The servers first had a thread for each connection, which [a pool](read-pool.md) has since replaced.

## Background

A batch is five or six rounds of calls to up to 64 servers, and the last round is a hundred megabytes. The
trainer may have one core, is usually Python, and may fork. Any server may be paused, and promise 5 wants
a majority of every touched partition heard from during the request.

## One thread a batch, and a thread a connection

Our first plan had an async runtime at both ends, with connections shared among batches. We did not
build that for reads. Sharing a connection means that one task reads rows which another is waiting to
place, so either the rows are copied once more or the matrix is shared between threads; a small call waits
behind a large one; a page fault on a mapped file stalls a worker; and a runtime does not survive `fork`.

Instead the calling thread polls its own sockets and scatters each chunk while it is still in its cache,
and a server gives each connection a thread that blocks. The price is threads and sockets: 200 trainers with
two batches in flight are 400 of each on every server. In return the kernel's scheduler is the fair queue
among trainers, and a thread's niceness puts writes and heartbeats ahead of reads. At several thousand
trainers this is the first thing to revisit.

Both ends have changed since: see [scheduler.md](scheduler.md) and [read-pool.md](read-pool.md).

## Rows in one round, at the end

Fetching rows while later hops are under way would hide some latency, but three quarters of a batch's
nodes are found by the last hop, so there is little to overlap. It would double the calls, and the matrix
could not be sized before it is filled. The second batch in flight does the overlapping instead.

## Hearing from a majority for nothing

Every reply ends with what its server holds. Small rounds gather on few servers, and the choice leans
towards replicas that have not yet spoken, so by the last round nearly every partition has its two. What is
missing is added to a call that is going anyway, as a piece with no nodes, and hedged like any other.

## Which epoch

The first round, which locates the seeds, needs no epoch, and its replies say what each server holds. The
client takes the *oldest* of those, leaving out stragglers, so that nobody is waited for. Two cases needed
more. If every answer is stale, the servers asked may be cut off from the catalog, so a majority is heard
before choosing. And if the catalog dies just after a commit, one server may hold an epoch that the others
never will, so a round that a majority has refused for 600 ms settles for the epoch that they have.

The checker found a third that we had not thought of: an epoch taken from a cut-off minority can have
*expired* elsewhere, and a read of the newest epoch failed with `EpochExpired`. It now starts again above it.
