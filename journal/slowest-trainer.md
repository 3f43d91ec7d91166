# The slowest trainer: whoever is behind goes first

**The problem.** Trainers meet at a barrier after every batch. With 96 trainers on 32 separate machines, that left 47% and 60% of the rate that they made at their own pace.
With one zone's servers dead, the slowest trainer fell to between a third and a half of its rate. At a cold start of 200 trainers, the last first batch took 4.5 of its 5 s.

**The decision.** The oldest batch gets most of each link, in the client and on the server. A host whose trainers are behind serves less. A process's first batch goes alone.
What no order of service can cure, a host whose own link is too slow, is left to [balance](balance.md).

**The result.** On 16 separate machines, a job with a barrier makes 1.2 to 1.5 times the batches that it did. With a zone dead, the p99 rises by at most half, where it rose 1.7 to 2.7 times.
Balanced batches reach about 80% of the rate without a barrier, which is the target, and two rounds of seven missed it. [benchmarks/slowest-trainer](../benchmarks/slowest-trainer) has every run.

The mechanisms were first chosen in a series of runs on 16 machines whose raw results and notes were lost. Nothing here rests on that series. So the real runs measure all the
mechanisms together, and only the simulator measures them one at a time.

## The mechanisms

- **One window for a process, and the oldest batch first.** Two batches that share a link equally both arrive late, and the link then idles while their successors sample. Now the older one
  claims the window, and the younger gets what is left, but always one call. A claim lapses in 250 ms, and a batch that is short of CPU claims nothing.
- **Sparing a host.** A client tells the server on its host how long its batches take for each node, and that server tells everybody. A server's price rises with the fourth power of that pace.
- **Weights on the server.** Bytes queue in the network, where a server cannot reorder them. But a connection's bandwidth follows its send buffer. So each call's buffer follows its size, and the cube of its
  batch's age and its client's pace. No call gets less than half of what it got before, so a reader that is not behind cannot starve. A strict order was rejected, since a frozen client would hold the turn.
- **Less weight on a server's count of calls,** 0.05 for each in place of 0.25. The count is old when it is used, so clients moved in a herd.

The simulator now has hosts that run a server and three trainers, and that differ by up to a factor of two. Each figure is the mean of eight seeds, at `a91861e` ([policies.jsonl](../benchmarks/slowest-trainer/simulated/policies.jsonl)).

| batches/s | at their own pace | with a barrier | and shuffled seeds | with a barrier, on full-duplex links | slowest trainer, with a zone dead | p99 with one slow server, ms |
| --- | --- | --- | --- | --- | --- | --- |
| as built | 245 | 232 | 117 | 175 | 3.26 | 241 |
| a window for each batch | 240 | **188** | **100** | **161** | 3.11 | 241 |
| no sparing of hosts | 245 | 218 | 110 | 178 | 3.06 | 241 |
| weights by size alone | 244 | 226 | 112 | 171 | 3.21 | 241 |
| 0.25 for each call | 239 | 224 | 116 | 176 | 3.24 | **222** |

The shared window is most of the gain. Sparing a host pays only where sending and receiving compete for its cores, as on our test machines. On full-duplex links it gains nothing.
It also makes the servers' loads uneven on purpose: the busiest now sends about 1.5 times the mean, where it sent 1.2. The smaller weight on the count costs 8% of the p99 with a slow server in the simulator,
though on real machines that case improved.

Two more changes were not measured alone. When the server on a trainer's host keeps failing, the cache takes on its partitions: with a zone dead and a barrier, a batch now moves 40 MB where it moved 47. And a process's
first large batch goes alone for up to 2 s, and fills the cache for the next.

The hints come last in a frame's head, so they need no new format version. Servers of `2c36274` with the new trainers, and the reverse, each delivered about 900 checked batches on one machine without an error.

## Balance moved seeds for no reason

Once the barrier cost only a tenth, `balance=True` was *slower* than equal batches: 187 and 182 batches/s against 205 and 214. It made all fetch times equal to within 3%, by dealing sizes
from 940 to 1,120. But a seed costs more on another rank, where it shares no neighbors with the batch, and some of those differences were chance. Its own simulation had shown a loss of one point, and we had believed that.

A rank now keeps its seeds unless its weight is further than a tolerance from the median. Two runs tried three tolerances, each twice, in phases of 20 s. The order was mirrored, because batches grow as the writes go on.
For these runs the conductor took the tolerance from its environment. Each phase includes the steps in which it settles.

| batches/s | equal batches | no tolerance | 0.08 | **0.15** |
| --- | --- | --- | --- | --- |
| the machines as they were | 209, 199 | 186, 182 | 190, 190 | 197, 191 |
| one host capped at 1.6 Gbit/s | 103 | 132, 145 | 149, 148 | 142, 157 |

The tolerance halves the loss, and the capped run shows no cost. The simulation of balance says that it costs up to three points with slow hosts. A loss of about 5% remains on hosts that are nearly equal, and we do not know why. Larger tolerances were not tried.

## Reads that fail at full load

The simulator's `faults` scenario once lost 23 reads in eight seeds, and still lost 10 when this work began. They had started again because a witness had restarted or taken on a replica, although it had confirmed the epoch before that. What a server has told
a read now still counts, exactly as it would if the read had not called it again. The eight seeds then lost nothing, and we thought that we were done. **Further seeds showed that more reads failed than before.**

| failed reads | seeds 0 to 7 | seeds 8 to 63 |
| --- | --- | --- |
| before these changes | 10 of 51,726 | 402 of 357,069 |
| with the mechanisms above | 0 of 54,107 | 774 of 372,334 |
| with the two rules below | 0 of 54,586 | **35** of 376,274 |

The raw results are in [earlier-faults.jsonl](../benchmarks/slowest-trainer/simulated/earlier-faults.jsonl) and [faults.jsonl](../benchmarks/faults/simulated/faults.jsonl). Most failures came in a few seeds, in which a partition's replicas were all on slow machines. Their queues grew until calls were hedged. The hedges went to the other overloaded replicas, each cancelled call
left work behind, and the queues reached 5 s. Steeper prices for a long queue or for silence did not help, since all three replicas are then equally dear. Twice the delay before any large hedge did, but it raised the p99
with a slow server by a third. Two rules were kept:

- A call may be silent for up to a second if all the other replicas of its pieces have just been late too. Our first version counted a replica that had returned from an outage as overloaded, and an older test caught that.
- A read does not settle for an older epoch, and so start again, while the replicas that it needs are slow but answering.

The rules were chosen on seeds 0 to 31. The failures that remain are not all explained. One cause is that a server has one start epoch for all its partitions, so taking on a replica makes it a poor witness for the others.
The model also overstates the waste, since it never takes a cancelled call's work out of the queue. We left the model as it was.

The scenario `thousand` never finished, and was removed. Nothing has been simulated with 1,000 servers.
