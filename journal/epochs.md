# Epochs: one catalog entry, one epoch

**The problem.** A write must appear on all its partitions at once, and a batch must see all partitions at one moment.

**The decision.** An epoch is the set of writes that one entry of the catalog's Raft log accepts. Entries are spaced out, and are streamed to every server.

**The result.** A commit takes 180 bytes of the log. Spacing entries 25 ms apart halved the catalog's CPU time.

## Background

A write touches up to 64 partitions and must appear on all of them at once. A batch reads all 64
and must see one moment. At 100 writes a second, something has to put the writes in one order, and every server has
to learn that order quickly and cheaply.

## What an epoch is

| option | why, or why not |
| --- | --- |
| A timestamp, with a clock bound (reasoned about) | A jump of the clock would give a wrong answer, not a slow one. |
| A vector of per-partition positions (reasoned about) | Needs a transaction across partitions for each write, and a user cannot name it with one number. |
| Cut an epoch on a timer (reasoned about) | A lone write waits half a period for nothing, and an idle graph makes epochs that differ in nothing. |
| **The writes that one entry accepts** | Epochs are dense, an idle graph has one for ever, and an acknowledgement can name its epoch. |

An entry only *names* its writes. A commit that touches 64 partitions is 180 bytes, because a server gives one receipt
for all its parts and the partitions are a bit set. Applying an entry of three such commits takes 26 µs. Each write is
judged by itself, so one that touches a dead partition fails alone.

## How often

Every server pays for each epoch, whatever it holds. So a command that finds the leader idle goes at once, and after
that entries are spaced out. We measured the catalog alone, at 100 commands a second, with 64 servers on one crowded
machine and a lightly optimised build. Percent of a core, as the range of three alternating runs:

| least spacing | leader | other members | the whole cluster | acknowledgement, p50 (16 servers, 20 writes/s) |
| --- | --- | --- | --- | --- |
| none | 32 to 36 | 15 to 18 | 251 to 275 | 30 to 36 ms |
| **25 ms** | 16 to 19 | 8 to 9 | 119 to 131 | 29 to 34 ms |
| 50 ms | 14 to 16 | 5 | 80 to 83 | 52 to 60 ms |

25 ms halves the cost and did not show in the wait, though the last column is at a rate too low to show much. The
price is that one writer who waits for each acknowledgement makes 40 writes a second at most. It should send larger
writes, or several at once.

## How servers learn of them

A server's mirror needs no keys, so it is sent differences of *state*, not the commands. It can then change members
between any two messages, and starting from nothing is the same as being a moment behind.

We first had each mirror ask, and the member hold the question until there was news (up to `bd1f890`). We guessed that
a few hundred small calls a second would not show. With 64 servers the leader used a fifth of a core while *idle*: five
members each had a majority confirm the newest epoch ten times a second, and every epoch cost a call to each mirror. A
member is also a server of two cores, and the slowest server sets the pace of every batch. In `243f423` mirrors take a
stream, avoid the leader, and all members share one round of confirmation; the leader also probes servers half as often.
Percent of a core, three alternating runs, on a machine more crowded than for the table above:

| | leader | other members | other servers | the whole cluster | greatest lag seen |
| --- | --- | --- | --- | --- | --- |
| idle, asking | 21 to 24 | 9 to 10 | 0.9 to 1.0 | 109 to 121 | 0.23 s |
| idle, **streaming** | 8 to 10 | 4 to 5 | 0.5 to 0.6 | 50 to 64 | 0.25 s |
| 100 commands/s, asking | 37 to 44 | 18 to 19 | 2.3 to 2.6 | 246 to 269 | 0.20 s |
| 100 commands/s, **streaming** | 27 to 29 | 13 to 14 | 1.3 to 1.4 | 156 to 169 | 0.15 s |

The changes were measured together, so we cannot say what each bought. A message for an epoch of three writes is about
100 bytes. At a thousand servers, the next step would be for mirrors to feed each other.

## Forgetting

- **Stored parts** go by one rule: the write began before the fence, and is not in the log. Dropping them also when
  a replica moves away is tempting, but a server's mirror may not yet know that the replica has moved back.
- **The log** is cut below the checkpoints of the partitions that an epoch *touches*. Cutting below every replica's
  checkpoint would have made a quiet partition write checkpoints only to let go of the log.
- **Keys** are the bulk of the catalog: an hour's worth at 100 writes a second is a snapshot of 23 MB, which takes
  37 ms to encode. At four million, writes are refused, since forgetting a key early could apply a write twice.

## What we got wrong

- We took a refusal for final, and it was not: a commit refused during a move could succeed once the move was cancelled,
  after its writer had been told that nothing was written. Now any change to a partition's placement voids the commits
  that were stored before it. That costs a retry at each end of a move.
- "Every command is safe to repeat" was false for pins. A copy of an unpin that had waited out a pause would let go of the
  *next* pin of that name. Each call now has a nonce, and is decided once.

Both were found by reading, and both have a test.
