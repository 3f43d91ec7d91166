# A pool of threads for reads, and admission by bytes

**The problem.** A server gave each connection a thread, and each batch in flight anywhere had a connection. That set a
ceiling of about 680 trainers, made every server panic under `pids.max=512`, and needed a table of niceness to protect writes.
TLS handshakes ran on the two threads that also carry writes and heartbeats. Nothing limited the memory of calls together.

**The decision.** Each connection is a task on a pool of at most two threads more than the machine has cores, unless readers are few (see below). A call reserves its
memory before its body is read, and waits in line if there is none.

**The result.** With 132 clients frozen in the middle of an answer, a server adds at most a thread for each core and serves everyone
else. With a limit of 200 descriptors it answers 600 readers that connect at once, and writes go on (`crates/cli/tests/crowds.rs`).
`shoal check` has the same as faults: `no-threads`, `no-descriptors` and `crowd`.

## Which executor

Only the last was built. The others were judged from their source.

| option | why, or why not |
| --- | --- |
| A state machine for each connection, on bare `epoll` | A call borrows a view and a cursor over its rows across every wait. `async` writes that state machine for us. |
| A second tokio runtime | One worker polls the sockets, and while it runs a task nobody need take that over. A worker that is descheduled, or waits for a page, then delays every new call. Its threads all start at once, which is 8,192 for 256 servers on one machine, and its tasks have no priority. |
| The same, with the sockets polled by a thread of their own | It cures the first, but every event then wakes two or three threads. A batch over sockets has some hundreds of events. |
| **`async-task` on one shared `epoll`** | Every idle thread waits on the `epoll`, so an event wakes one thread, which does the work. It is 200 lines. Timers, the semaphore and `Notify` are still tokio's. |

A call yields after a millisecond of work. Calls for many rows then queue as if they had come 20 ms later, so a hop passes them and
cannot starve them. We first proposed call ids, to carry many calls on one connection. The client chose to share up to three connections
among its batches instead, which needs no ids and no cancel message, so the frames stayed as they were.

## A few readers keep their threads

The pool made reads over sockets slower. Between `f0fc90f` and its parent, the kernel's two copies went from 7.8% of the cores to 11.6%. With a
thread for each connection again, the same code made 1.08, 1.09 and 1.18 times the batches (raw: `git show f4dec0a:benchmarks/read-cpu/transport.txt`).
Our reading is that Linux brings two threads that wake each other onto one core, where the bytes stay in the cache, and that a pool hides
those pairs from it. No hardware counters confirm that, and it may matter only where trainers and servers share a machine.

So while a server has at most four connections a core, and 64 in all, each TCP connection that has finished a call adds a thread to the pool.
As long as another thread is idle, a thread then waits on its own socket for up to 250 ms, and does not yield. In a crowd the extra threads end.

| option | batches/s, over the plain pool, with a standard error of about 0.03 |
| --- | --- |
| Threads stay within a call; between calls too | 1.03; 1.05 |
| The same, with enough threads for all connections | 1.06; **1.09** |
| One inbox for each of the client's threads; no time slices; `SCHED_BATCH` in the client; rows from one server at a time | 1.0 to 1.06, which is too near the noise to keep |
| Larger writes and reads; other socket buffers; CUBIC; `sched_yield` after each write | 0.77 to 1.0 |

In three checked rounds on new clusters, the change made 87, 99 and 92 batches/s against 82, 82 and 98. That is 0.95 of `aad1a64`, and a miss of
the target of 1.1. **It has a price:** the slowest 1% of batches waited 656, 562 and 672 ms against 541, 552 and 491, which is about what they did
in `aad1a64`. The likely cause is that hops no longer pass calls for rows. The slowest 1% of writes did not change.

## Memory

| budget | size | who draws on it |
| --- | --- | --- |
| calls | a sixteenth of memory, at most 1 GiB | every call: its body, its largest piece, and one chunk of its reply |
| large draws | a quarter, at most 4 GiB | a chunk that has more than 131,072 neighbors |

Nobody knows what fanout `-1` will give until it is drawn. So a chunk is first drawn within its call's own reservation. If it does not
fit, it reserves eight times as much from the second budget and is drawn again, which wastes a seventh at most. There are two budgets so
that a call never waits for the one that it already holds. A chunk that would not fit a quarter of memory is refused as too large.
Streaming it in parts would remove that refusal, but a piece could then no longer be resumed on another replica at a chunk's end.

A frozen client would hold its reservation until its deadline, and a frozen job of 2,000 trainers could hold them all. So a transfer that
has stalled for half a second is dropped, but only while another call is waiting for memory.

## Descriptors

Readers may have half of the limit, and connections that have not yet been let in a quarter. At the limit a new reader waits in the
backlog while the connection that has been idle longest is closed. Its client connects again when it needs to, without blaming the server.

## Writes on a full link

Niceness protects writes from the readers' CPU, but not from their bytes. Each call could have 512 KiB in flight, all of it in the link's queue, and
a write crosses that queue several times. On separate machines with full links, acknowledgements had become nearly twice as slow. The calls under
way now share 4 MiB, and none gets less than a chunk. On a link shaped to 6 Gbit/s, with 24 trainers, the median acknowledgement went from 387, 369 and
347 ms to 241, 210 and 181, and the batches/s stayed at 33 to 35 (raw: `git show f4dec0a:benchmarks/read-cpu/full-link.txt`). It has not been tried on separate machines.

## What went wrong

- A wait for a socket at first returned whenever its task was woken. A request to close an idle connection therefore looked like a new
  call, and the crowd's test timed out. A wait now returns only once the `epoll` event has taken its waker.
- The `silent-name` fault stalled writes for 5 s. The catalog's leader kept its seat through connections that it had made itself, while
  nobody could look up its name. gRPC connections now fall back on a name's last address, as reads do.
- Budgets that are shares of memory need a floor. A test that tells a server that it has 4 KiB was refused every call.

## Copies that race

`Segment::matrix` let two threads copy to and from the same row with `ptr::copy`. The cache checks a version afterwards, so no torn row was
served, but the race is undefined behavior, and ThreadSanitizer reported it. The copies are now inline assembly, which the compiler must treat
as relaxed atomic accesses. A sanitizer cannot see into assembly, so it only shows that no plain copy is left. `make sanitize` runs it.
