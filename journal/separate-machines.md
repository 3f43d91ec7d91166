# Four times the machines

**The question,** which one machine cannot answer: do 248 machines give three times the batches of 64, with 200,000 edges a second acknowledged within a second? On one machine all servers
share 32 cores, so more of them add no capacity, and a call over loopback costs a tenth of one between these machines. Counts of calls were measured there. Their price, and what
writes get of a core that reads saturate, can be measured only on separate machines.

**The smallest cluster that answers it** has 248 machines of one core, and one of eight for the import and the writers. The runs on 64 come first, since they cost a quarter and show most faults.

## The answer

Yes with readers, and no without. [benchmarks/full-size/scaling](../benchmarks/full-size/scaling) has the figures. The runs took 90 core-hours.

- **The ratio depends on the machines.** 64 machines of another loan made 149 batches a second, with an earlier build, and 64 of the same loan as the 248 made 124. So the gain is 3.05 or 3.66 times. Hypervisors took 15 to 18% of each core.
- **Writes no longer fall behind.** On the same 64 machines, their p99 went from 11.7 s at `0a047371` to 0.4 s, and to 0.5 s without readers.
- **With three copies, nothing was gained.** A batch still makes 599 calls. Sending several batches in one call is not built. A call can now have several sections, so the plan is that the batches of a process
  meet before their look-up, that one of them runs the look-up and the hops for all, and that each then takes over its reports and fetches its own rows. Two batches would make 360 calls each, and four 240.

## What broke

**The 24 voters are the limit.** They store every write, feed the readers, confirm every batch, serve rows like any other server, and had a trainer beside them.

- **With a zone killed, 2,541 reads failed.** Both remaining voters of a band must then answer every batch. The median machine was 60% busy, and the voter that the errors name 100%. The build lacked
  the later rule that a read keeps to readers that have answered it. Whether that rule helps here is not known.
- **A million edges a second did not get through.** 523,000 did, with the median machine 24% busy and a voter at 100%.

We tried giving voters no large pieces where a partition has twelve replicas (commit c36ecb00). In the simulator it lost: 652 batches a second against 711, and with a zone paused 3 failed reads against none.
But the simulator does not show the failure either, since it has no writes and its calls are too cheap. So it needs those first, or the machines. The next things to try are voters on more servers
as a cluster grows, and one confirmation for all the batches that a process has in flight.

One read of 19,252 failed at a cold start on 248, in its own process. With the leader paused for ten seconds, none did. 32 servers joining, and 1,000 machines, were not tried.

## The second question

With [tellers](tellers.md) and [one reader below each voter](feeding-readers.md), does a zone's death still fail reads on 248 machines, and do a million edges a second get through? One machine shows that a voter's
calls and bytes have fallen. It cannot show whether what is left fits a core that also carries the network, or what 243 trainers do when they all lose servers at once.
A voter's share of the writes no longer depends on the cluster's size, so 72 machines, the fewest with tellers, answer most of that and come first.

## The second answer

No read fails, and the million gets through. [benchmarks/full-size/scaling](../benchmarks/full-size/scaling) has the figures. The runs took 156 core-hours.

- **64 of those hours gave no number that could be checked.** One fetch shares 64 MiB among all machines, and the conductor's logs outgrew their share. We had given the machines back before we noticed. Fetch the conductor's by themselves.
- **Loans differ by half.** 64 machines made 172 batches a second in that one and 116 in the next. `84c61b27` made 160 and 113 on the same machines, unchecked, the latter while other machines were being added.
- **A cold start can still fail a read.** In the lost loan three failed on 216 machines, each having spent its time in its own process. We think that a new virtual machine is slow to touch its memory for the first time.
  A loader's batch now gets a second try if it waited for servers for under a quarter of its time. After that, one read failed on 64 machines with the same message, and none in the five larger runs. We do not know whether both its tries stalled,
  or whether its time went before the first began, which that rule does not cover.
  A later test on one machine stopped a new trainer for longer than its timeout, as its loader began. With one stop, 25 of 25 loaders went on. With two, 9 of 10 failed with such a message.
  So two stalls are enough. More tries would let a batch that can never be made in time run for ever, so the rule stays.
- **With a zone killed, the p99 of writes is 1.5 s.** Each write then waits for the slower of two voters that also have trainers beside them, which may be why.

Three copies with [convoys](convoys.md), and 1,000 machines, were not tried.
