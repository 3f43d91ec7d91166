# Lag and time without clocks

**The problem.** A batch must say truthfully how stale it is, even when the network is cut and clocks jump.

**The decision.** Use only durations. Lag is the time since a question was sent whose answer a majority of the catalog confirmed.

**The result.** The median lag was about 0.1 s. Through 40 faults, no batch understated its lag.

## Background

A batch's `lag` promises that no write acknowledged longer ago is missing. It matters most when things
are broken: the leader is deposed and does not know, or a message has waited out a pause. And the catalog must keep epochs
for ten minutes and keys for an hour, on machines whose clocks may jump by years.

## Lag

| option | why, or why not |
| --- | --- |
| The age of the epoch, by the leader's timestamp (reasoned about) | Needs synchronized clocks, and an idle graph looks ever more stale. |
| Time since the last heartbeat *arrived* (reasoned about) | Looks fresh in just the two cases above. |
| Confirm with a majority for each batch (reasoned about) | True, but every batch then waits for the catalog, and stops with it. |
| **Time since a question was *sent* whose answer a majority confirmed** | True however long anything was delayed, and off the path of a batch. |

The leader asks ten times a second. The result passes to members, to mirrors and to clients as *durations*: how long the
answering side had held the request, and how long ago the question was asked. The receiver adds those to the moment when it
sent its own request. Every delay that it cannot see makes the lag larger, never smaller. Clocks need only agree in rate, and
we allow them one part in a thousand.

We thought that this needed a request for each answer, which is why mirrors began by asking (see
[epochs.md](epochs.md)). It does not: a stream is one request, held for longer.

With 64 servers on one crowded machine, the median lag of a mirror was 0.12 s when idle and 0.08 s under load, and the greatest
0.25 s. Through 40 faults of ten kinds, with the catalog cut off altogether among them, `shoal check` found no batch whose lag
was untrue. With one server faulty, the greatest lag was 1.8 s and the longest wait for a write 1.9 s.

A member that is cut off from the leader, or falls behind it, publishes no new confirmation. So the number that makes lag
true also tells a mirror when to change members, and there is no separate failure detector to tune.

## Catalog time

Each entry carries the time that its leader measured since its previous one, and catalog time is the sum. It stands still
without a leader, so everything is kept *at least* as long as promised, and a cluster that was off for a week has expired
nothing. An entry adds two seconds at most, or a leader that woke from a long pause could count time that its successor had
counted too. An epoch's age counts from the entry *after* the one that replaced it, since that one may have been stamped
long before it was committed.

The cost is an empty entry twice a second on an idle cluster, each with its fsyncs.

## What is left

- A monotonic clock stops while a whole machine is suspended. That made a server understate its lag, which has [since been fixed](bugs/suspended_server_understates_lag.md).
- A mirror believed the highest term that it had heard about who leads. A candidate that died just after telling one mirror
  would have left that server unable to write until the next election. It now believes any member whose confirmation is fresh.
  We found this by reading, and have no test that stages it.
