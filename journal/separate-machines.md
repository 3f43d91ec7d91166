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
- **With a zone killed, the p99 of writes is 1.5 s.** Each write then waits for the slower of two voters that also have trainers beside them, which may be why.

Three copies with [convoys](convoys.md), and 1,000 machines, were not tried.

## Reading for the last causes

These changes come from reading the code and the reports. What each gains on separate machines was not measured by itself.

**The faults above began with the warm-up,** 15 s before the measured time. So 1.5 s is the p99 of writes while a zone *is* dead, and the runs with a paused leader timed no election, which is why their worst write took 0.8 s.
Failed reads are counted from the start, so those figures stand.

**Cold starts.** A read got its second try if it had waited for under a quarter of the time that it had *when it began*. A batch whose process stood still while it asked for its turn began with little time, and so failed
having waited 205 ms of five seconds. Time that the process loses in those queues no longer counts. A batch also gets three tries, as long as each spends most of its time in the process.
We thought of trying again whenever servers were still answering, and did not: under overload that repeats whole batches.

**Writes with a zone dead** wait for the slowest of about 16 voters, where they had waited for the second of each three. Those voters also serve rows, and their one core carries that traffic too.
Giving voters no rows at all had lost 8% in the simulator. Now they get none only while a peer is silent, and only where ten readers can stand in.

**Writes while the leader dies.** An election takes 0.8 to 1 s. A gateway then heard of it from its mirror, and each level of the tree retried only every 125 to 375 ms. A gateway with a write waiting now asks the members itself.

**The members' bytes.** Two costs were left. A stream's first message had the whole roster if anything in it had changed, and mirrors change streams just when servers fall silent, so that grew with the square.
Servers now remember the last layouts that they sent. And a mirror whose parent failed went straight to a member. It now tries another mirror first.

## The third question

With three copies and no readers, do convoys give 248 machines 2.3 times the batches of 64? One machine shows that the calls have fallen, but there a call costs too little to matter. The same loan repeats the default layout and a zone's death on the
newer code, this time with the fault inside the measured phase. The earlier faults fired as the warm-up began, so the run with a paused leader measured no pause.

## The third answer

No. [benchmarks/full-size/scaling](../benchmarks/full-size/scaling) has the figures. The runs took 75 core-hours.

- **Convoys took three copies from 1.14 times to 1.9 times.** A batch made 365 calls in place of 599, as predicted for pairs. The benchmark's trainers have only two batches in flight, so no convoy is longer.
  Each write still has a part for each of 248 partitions, and every machine is a busy voter, so writes took up to 13 s.
- **No read failed at four cold starts** with readers or on 64 machines. That is too few to prove the fix, since about one start in three had failed a read.
- **The zone was not killed.** We had copied the script from before it knew of a delay, and noticed only afterwards, from the servers' unchanged memory. That run counts as a second plain one.
- **One import of five hung** while it partitioned, for over three minutes, and then took 50 s when run again. We have no stack. The importer has since been rewritten, but for its call of METIS.

These are the runs of the first two loans.

| loan | machines | run | batches/s | their p99, s | calls | p99 of writes, s | reads that failed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| first | 64 | `0a047371` | no number (118): writes fell behind | 1.5 | 170 | 11.7 | 4 |
| | 64 | `338911dd` | no number (149) | 1.3 | 69 | 0.40 | 1 |
| | 64 | the same, `--no-readers` | no number (122) | 1.4 | 171 | 0.51 | 1 |
| second | 64 | `d8250fa9` | 124 | 1.4 | 69 | 0.69 | 0 |
| | 248 | the same | **455** | 1.6 | 74 | 0.65 | 1 |
| | 248 | the leader paused for 10 s | 446 | 1.6 | 74 | 0.68 | 0 |
| | 248 | one zone's servers killed | 199 | 2.0 | 72 | 2.5 | **2,541** |
| | 248 | `--no-readers` | no number (139): writes fell behind | 4.8 | 599 | 10.3 | **447** |
