# Whole batches take turns

**The problem.** Eight servers on one core gave 35 batches a second to four trainers, and none to 160. Servers share their time among all calls, and admission was for each process, so
every batch was late, and its work was thrown away.

**The decision.** A large batch takes a *turn* from any server before its first round, and holds it to its end. A server learns how many turns to give from the batches' verdicts, as TCP learns its window.
A process takes turns only while it knows nothing of the load, or has met a slow batch or a queue. A loader's timeout does not run while its queue moves. The queue is in order of arrival, with a start for [higher priorities](scoring.md).

**The result** is a miss at 40 times the capacity. Eight servers shared one core, with a debug build and a machine that was busy otherwise. Each trainer was a process with a loader of two batches. These are single runs.

| trainers | batches/s | of what four got | each trainer's batches: least, median, most | errors |
| --- | --- | --- | --- | --- |
| 4, before and after | 17.4, 19.5 | | | 0 |
| 40, for 15 s | 16.7 | 91% | 4, 6, 9 | 0 |
| 160, for 30 s | 13.8 | **75%**, with a target of 90% | **0**, 2, 6 | **163** |

An earlier run of 160 gave 82% and 23 errors, most of them in the first seconds. Those came from the look-up by which a queued loader tells a slow queue from a cluster that is down.
What takes the rest of the core was not profiled. Each of 320 waiting batches holds two connections, and hears from both twice a second.

With a release build on a quiet machine, and no change to this design, [160 trainers got 90% and no error](../benchmarks/one-machine#overload). So most of that miss was the set-up. The shares are still uneven, from 2 batches to 28.

## Options

| option | why not |
| --- | --- |
| Servers serve the oldest call first. | Reasoned about. A batch's later rounds are younger than the first rounds of 300 others. |
| The catalog's leader gives the turns. | Reasoned about. Reads would wait for the catalog, and one machine would see every batch. |
| A fixed number of turns. | A server cannot know what a batch costs the other servers. |

## Wrong guesses

- **A batch went without a turn if no server answered within 1.25 s.** That was meant for dead servers. But when 160 trainers started at once, the servers were that slow, all went without, and kept the servers that slow:
  1.1 and 2.0 batches a second. A loader's batch now keeps waiting. That alone, with the next change, gave the table above.
- **Every batch that was not slow kept its process free of turns.** The lucky few then never queued: with 40 trainers, they got 16 batches where others got 2.
- **A process's second batch waited two seconds for the first, and then ran beside it.** On cold one-core machines the first takes up to 4.5 s, and the second failed. It now waits for as long as the first gets answers.

From `d8250fa9` on, the benchmark's trainers have a loader's timeout. So its failed reads are not comparable with earlier builds', in which time in a queue counted. Its waits are.

## Measured again

A release build, with the servers on one core and the trainers on three, gave no error and starved no trainer. Each of 40 trainers got from 6 to 17 batches, and each of 120 from 4 to 17, with a median of 6.
Each server has its own queue and learns its own limit, and a batch picks a queue at random. That probably explains the spread. One queue for all would make reads depend on one server, so nothing was changed.

## One giver

Queues at every server failed in four ways. The cluster could not admit fewer batches than it had servers, which is too many for a rack's one uplink. An idle server took its holders for frozen, and added turns without end.
A job began with a turn for each core of the cluster. And each queue had its own pace, so trainers' shares were uneven.

So all clients now ask the first server of the roster that answers, and reads still depend on no one server. A client asks the next too after half a second of silence, and tells it the last limit that it has heard.

| change | why |
| --- | --- |
| The limit begins at a turn for every four servers. Each batch that took under 65% of its fair time adds one. | It doubles in the time of a batch, as TCP's window does at its start. Fair is a fifth of the timeout, or twice the fastest batch of that shape. |
| The giver keeps the fastest time of each shape. | A trainer that begins under load has never seen a fast batch, and calls anything fair. |
| A late batch takes away one turn. | Halving was reasoned about. One client with too short a timeout would then throttle all the others. |
| A holder shows twice a second that it is alive. | That is evidence of a frozen trainer, where an idle server was a guess. |
| A turn's connection is used again. | Each batch had cost two handshakes. |

Until `shoal upgrade`, a client asks any one server. [The fair time and the growth have since been raised](tail.md#turns).
