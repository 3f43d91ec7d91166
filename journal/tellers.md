# Tellers: one roll call for many batches

**The problem.** Every batch asked two voters of each partition to confirm its epoch. There are 24 voting servers however large the cluster is. On 248 machines with a zone killed, the two that remained of each band had to answer every batch, and 2,541 reads failed.

**The decision.** A batch asks a teller. The tellers pass one question up a tree for all that are waiting, and only the root asks the voters. Rows no longer go to the voters when readers fail.

**The result.** With a zone killed, 248 machines make 352 batches a second where they made 199, and no read fails. Those runs had different loans of machines, and the later one also had [the changes to writes](feeding-readers.md).

## How we knew

The voter that the errors named was 100% busy, and the median machine 60%. Its read threads got 3% of its core, since writes go first. Two things then made it worse. A read that had lost two readers sent its rows to a voter.
And a client closed all its idle connections to a server that had been silent for a second, so the busiest servers got the most handshakes.

The simulator showed none of this until its calls cost 450 µs, as on those machines, and its voters ran at half speed, which stands for their writes.

## What each change gains

In the simulator, with a zone killed:

| | 248 servers: batches/s | failed | 1,000 servers: batches/s | failed |
| --- | --- | --- | --- | --- |
| before | 83 | 1,465 | 0 | 9,610 |
| tellers alone | 410 | 17 | 1,566 | 1,476 |
| **and the rows of late or dead readers go to other readers** | 442 | 0 | 1,881 | 0 |

The last row is of two seeds on 248 (`tellers-248`) and one on 1,000 (`tellers-1000`). We had guessed that tellers would be enough. But a fixed share of all hedges still went to a fixed number of voters.

Idle connections are now closed only if a fresh one did better. The simulator has no handshakes, so that was not measured by itself.

Without faults, tellers cost nothing that we could measure. 72 machines made 179 batches a second with them and 175 before, in 64 calls and 70.

## Why the promise is the same

A teller holds one roll call at a time, for those that were waiting when it began. So each answer that a read gets was given while the read ran, and no clock is needed to show that. The read still counts the majority itself.
300 simulated storms with tellers broke no promise.

## Options that were reasoned about

| | why not |
| --- | --- |
| Readers pass on a confirmation that they got earlier. | It was not given while the read ran. That is a lease, which needs clocks and weakens the promise. |
| One confirmation for all the batches of a process. | It divides the voters' work by the two to four batches in flight, and that still grows with the trainers. |
| Voters on more servers. | 24 partitions have 72 voters, so it gains three times at most. It also triples the pairs of servers whose loss stops every batch, and the calls of a write. |

## What is left

- With a zone *paused*, the simulator still fails 4 reads of 19,109 in two seeds (`tellers-zone-paused`). Its first version failed 21 in one. It never takes silent readers off the map, as the catalog does, so it may be too harsh. No zone was paused on separate machines.
- Small reads ask the voters themselves, once for each [shuttle](scoring.md#reads-share-a-shuttle) that is not full, so very many of them would overwhelm the voters as before.
  That was measured on 15 servers with one partition and twelve readers. At 10,000 reads of 8 seeds a second, each voter used about five times the CPU of the average reader. With 256 seeds it used no more than they did.
  No read failed, since one machine cannot make enough of them. Sending small reads through tellers would add round trips to every one, and was not tried.
