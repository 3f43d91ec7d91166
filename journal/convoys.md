# Batches that share calls, and threads that share a batch

**The problem.** With three copies on 248 machines, a batch made 599 calls, and the cluster gave hardly more batches than 64 machines. On those machines a call costs about as much as 45 kB of rows.
At the other extreme, a lone batch under TLS spent 49 of its 57 ms receiving rows on one thread, beside idle cores.

**The decision.** Both use one mechanism. Another thread runs a round for a read, and relays the chunks and the servers' reports to it. The read then runs the same round itself, for whatever has not come, which is usually nothing.
So each read still confirms its own epoch, meets its own errors and keeps its own deadline.

- From 96 partitions on 96 servers, up to four batches that begin together form a *convoy*, whose leader sends their tasks as the sections of one call. A batch waits for company for an eighth of its usual duration at most,
  and only if the process has lately had several in flight. Batches that end together begin together again.
- On such graphs, a loader announces the seeds of its next 32 batches, and one look-up finds them all. Eight seeds of each batch are still looked up, since those replies offer the epoch.
- A lone batch has up to four threads receive its rows, if that many cores are idle at that moment.

**The result.** On one machine with 128 servers, a batch made 127 calls in place of 271, all checked. Its CPU did not change, at 80 ms against 78, since calls over loopback are cheap and the relay copies each row once more.
A lone batch over TLS went from 85 ms to 68, together with the other changes to that path, where a model had promised half.
[Separate machines](separate-machines.md) are where it must pay.

## Options

| option | why not |
| --- | --- |
| One read that samples several batches, as if they were more types and relations | *Reasoned about.* One thread would label them all, and one unknown seed, interruption or limit would fail them all. |
| A lasting cache of the seeds' handles | *Reasoned about.* A pass has each seed once, so the first pass would never hit, and the user's seeds would take gigabytes. |
| Waiting for the other batch in flight to end, as a group commit does | *Reasoned about.* It pairs every batch. But a loader asks for a batch only when one is taken, so a trainer whose step takes a while would lose up to a third of its rate. |
| A crew for every batch | *Reasoned about.* Batches in flight already fill the cores, without the extra copy. |
| A crew that writes into the matrix itself | *Reasoned about.* It saves that copy, but every receiver of chunks would have to be safe on several threads. |

A link loader announces only its pairs' sources, since it draws its negatives later, so it saves few look-ups.
