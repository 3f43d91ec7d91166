# No server calls every other

**The problem.** On 256 idle servers, every 30 s brought 791,000 packets and stalled writes for 4.6 s, and each server held 802 descriptors. The leader sent 16 N² bytes a second.

**The decision.** Each of these is gone, and the table says what took its place.

| what grew with the square | now |
| --- | --- |
| Each server asked all others for their memory, to bound the log. | The roster has it. A server corrects it if its limit changes. Our first version left that out, and a simulation that lowers a running server's limit failed. |
| A server that started greeted all others. | It greets the first five founders and eight at random. One that could found a cluster still greets all, and so does one that meets another cluster. |
| Each probe and its answer listed the founders. | They are sent only if the answer shows that the server is not in the cluster. A hash of the list would have added nothing to the cluster's id. |
| Connections for the catalog were kept for ever. | They are closed when idle. |

Greeting only the members was measured first, and is as cheap. But a founder with an empty folder would then miss a cluster whose first servers have all been replaced, and found a second.

**The result.** On 256 servers the busiest second of 42 had 1.6 times the usual packets, and a server held 62 descriptors. From 32 servers to 128, the leader's idle traffic went from 35 to 47 KB a second,
where it had gone from 67 to 326, and a follower's from 31 to 62. Those include the tree of mirrors. The mean of the other servers went from 0.2 to 1.7, because some of them now feed up to eight mirrors.
A run of 512 did not finish on the busy machine.

## A paused catalog

With 192 servers on two cores, a pause of 10 s cost 34 s more. We expected a storm of calls, but the servers used no more CPU without a majority than with one: 1.9 to 2.5 cores, against 2.4.
An idle server wakes 165 times a second for its timers and its mirror, which takes about 10 ms, so 192 of them fill two cores by themselves. A member then gets no more of a core than any other server, and
misses the 400 ms that a heartbeat has. Any further work keeps it there, and an outage made some: each server opened two connections a second to servers chosen at random.

A server of a large cluster now opens a fifth as many. Whether that ends the delay on two cores is not known: on a machine that had only 1.3 cores to give them, the
servers had lost their leader before the pause began. With all cores, a write succeeded 1.1 s after the pause.

## A second round

Timers that tick together took an idle server from 138 wakes a second to 110. Loops that sleep while they have nothing to do took it to 88, and from 9 ms of CPU to 6.

From 32 servers to 512, a batch's calls went from 66 to 71, and the pairs that stop every batch stayed at 24. Idle sends a second went from 4 to 11 on a plain server, from 159 to 444 on a follower, and from 337 to 512 on the leader.
But **the members' bytes grew 35 to 44 times**, to 1.5 MB a second. The machine was overloaded, and leaders stepped down 43 times. Each time, every mirror found its parent stale and went to the members.

A mirror now waits for a parent that is stale but answers. The 512 were not run again. With 192 servers on two cores, the longest gap in writes after the pause went from 14.6 s to 1.7.
Those are single runs under different loads, and the second also had the idler loops.
