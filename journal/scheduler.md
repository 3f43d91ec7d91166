# A read as a state machine, on a few shared connections

**The problem.** A round of calls owned its sockets, its clock and its random numbers, so only a real cluster could test it. Each batch in
flight had its own connection to every server, opened during its first batch. With 200 trainers starting together, three in four failed.

**The decision.** Every decision of a read is in `crates/scheduler`, which has no I/O. The client drives it over a pool of at most three
connections to each server, the first of which is opened by `connect`.

**The result.** A trainer's descriptors grow 1.5 times from 2 batches in flight to 12, where they grew 4.9 times. On 8 cold servers with TLS,
all 28 trainers had a batch within 2.9 s, where they took up to 4.1 s and one read failed. [The simulator](simulation.md) runs the same
code. The figures are in `git show f4dec0a:benchmarks/read-path/README.md`.

## Where to cut

| option | why, or why not |
| --- | --- |
| The whole batch as one machine, labels and rows included (reasoned about) | A simulation would have to label half a million nodes for each batch, and every new kind of batch would be a new set of states. |
| The steps as `async` functions over an abstract network (reasoned about) | The same cost in a simulation, and a chunk could not be lent across an `await`. |
| **A machine that knows only the sizes of pieces** | It says "locate", "fetch" or "finish", and which call to send or cancel. A batch's steps stay ordinary blocking code. |

Temporal sampling, 16-bit rows and histories were added on top of it on the same day, with a few lines in the scheduler.

## A pool, and not multiplexing

With several calls on one connection, whichever thread reads the socket gets rows of another thread's batch. It must then copy them once
more, or write into a matrix that it does not own. With a pool, a call leases a connection and its own thread scatters the rows, as before.
Multiplexing was only reasoned about. It would cancel a call without closing a connection, where we pay a handshake for each hedge that wins.

Three connections let two batches receive rows from a server while a third samples there. A call that finds all three in use waits, and
its round sends other calls meanwhile. After 250 ms it opens a fourth for that one call, so that a frozen thread cannot hold up the rest.

## The first batch

- `connect` opens a connection to every server and waits for the handshakes, before any read's deadline runs. It waits only briefly for
  servers that are silent.
- A call that is cancelled during its handshake gives the connection back, so hedging does not throw away the server's work.
- Host names are looked up on threads of their own. A read treats a name that is not yet known as a replica that has failed.
- A failure to start the runtime for writes, or to open a server's Unix socket, is no longer remembered. One EMFILE used to be final.

A batch's arrays are *not* made ahead, since their size is known only after the hops. The first batch still takes about twice the usual time.

## Hedging in two places

There were five copies. A round has one rule: the pieces of a call that fails, is refused or is late become unassigned again. Asking
about the epoch alone is now such a round. Requests that one server answers (finding the cluster, writes, pins, an operator's commands)
share `Attempts`, which [servers now use too](tidying.md#hedging).

## Errors

"No majority answered" used to be said beside a list of servers that were all well. A timeout now says one of four things: a partition
had no majority; it had one bad replica and no time was left; the servers were answering, but too slowly; or the time went by in the client.

## Memory near a hub

Each server kept its own answer within the limits, but a round could be receiving from all of them at once. A round now ends as soon as its
answers together pass the limit for one reply, and the working memory of so large a read is not kept.

## A paused server on the same host

A server that was given up on may still write into the batch's array, so that array cannot be used again until it wakes. The next batch then
had to make a new one, which took ten times as long as a batch. The pool now keeps one spare shared array, which it makes in the background.
That costs each trainer beside a server the memory of one more batch.
