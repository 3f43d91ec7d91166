# The checker

**The problem.** Tests that the authors write find only the faults that the authors thought of.

**The decision.** `shoal check` injects random faults into real servers, records what clients saw, and recomputes every answer from the acknowledged writes.

**The result.** It runs without root, as part of the tests. This entry lists the real bugs that it found, and the bugs that we planted to test it.

## Background

Eight promises are to hold under load while machines fail. A test for each, written by
someone who knows the design, finds what that person thought of. We wanted a second kind of evidence: real
processes, harmed at random, judged only by what their clients saw. It had to run in `make test`, so without root,
and it had to be able to fail. [docs/checking.md](../docs/checking.md) says what it does; this says why.

## How to judge

| option | why, or why not |
| --- | --- |
| A linearizability search, as in Knossos or Porcupine (reasoned about) | It looks for an order that explains the answers. We need not look: every acknowledgement states its position, and every batch its epoch. |
| Invariants that a reader checks as it goes (reasoned about) | "All rows have the same version" finds a mixed epoch, but not a lost write or a wrong draw. |
| **Rebuild the graph from the acknowledged writes, and recompute every answer** | Linear, exact, and shares the benchmark's oracle. What is left is whether the stated order agrees with real time, which is a sort. |

That needs every write to be settled, so writers send each one in doubt again until it is. It also makes a
refusal checkable: a write that was `Unavailable` is left out of the oracle, and is caught if it ever shows.

All clients run in one process. That gives `lag` and "began after" one clock to be judged by, also when the servers
are on other machines. The price is that no client is ever killed or frozen here.

## How to lose power without root

Killing a process keeps the page cache, so it says nothing about fsync.

| option | why, or why not |
| --- | --- |
| A device-mapper target, or a virtual machine (reasoned about) | The real thing, but it needs root. |
| A FUSE file system (reasoned about) | It sees every call, but `/dev/fuse` is missing from most containers, and it would sit under every mapped read. |
| Preload a library that logs each write's undo (reasoned about) | It must see every way of changing a file. One that it misses *survives* the power loss, and hides a bug. |
| **Preload a library that copies at each fsync** | The data folder plays the page cache, and the copies the disk. A call that it misses makes data *less* durable, so its mistakes are false alarms. |

It is as strict as POSIX: a name lasts only if its folder was synced, and a failed fsync forgets its pages. It raised no
false alarm, and found no missing fsync. The rule had been given out before the storage was written.

At first a power loss or a rollback rebuilt the data folder from nothing. Reading the catalog's code showed that a
member notices a *copied* folder by its inode, so we had been trying only the easy case. Folders now keep
their inodes, as under a restored image.

Links are proxies, with the same library binding each server to a source address of its own. Network namespaces with
netem would drop real packets, but many containers forbid them, and were only reasoned about. Real cuts are for
separate machines.

## One injector

The checker and [the audit](audit.md) each had their own code to kill, pause, wipe, roll back and limit a server, and the soak had a third way to kill one. Now every fault of a server is caused in
`tools/injector`. The checker calls it as a library. The audit sends it lines of JSON through `shoal-tools inject`, and so still imports nothing of Shoal's but the Python package.

Each tool keeps what makes it independent: its plans, its random choices, its clients, its model and its checker. The audit also still signals its own clients, and the servers that its probes start with `shoal up`.
The price is that a fault which the injector fails to cause is now missed by both.

Where the two did the same thing differently, one way was kept.

| fault | the checker | the audit | now |
| --- | --- | --- | --- |
| putting an image back | Folders kept their inodes, and nothing newer than the image was left. | Files kept their inodes and times too, but newer folders stayed, empty. | Files and folders keep their inodes and times, and nothing newer is left. A file with two names is made anew, since overwriting it would change both. |
| filling a real disk | | One fault filled it every half second. Another did so 64 KB at a time, with a process for each. | Both fill it at once, every half second. |
| waiting until a paused server has stopped | for ten seconds at most | without a limit | for ten seconds at most |

Four faults still have two forms. The imitated form must stay, because `make test` runs without root and in containers that forbid namespaces. The kernel's form must stay, because it is the real thing.
Besides, each shows something that the other cannot.

| fault | imitated, for the checker | by the kernel, for the audit |
| --- | --- | --- |
| a network partition | A proxy holds the bytes and delivers them late. It can also delay, stall and reset a connection. | A router drops packets, so TCP's own timers and backoff take part. |
| a full disk | Every write fails, even one over old bytes, and the disk can be given any size. | A tmpfs is really full, which also hits calls that the library does not see. |
| a failed fsync | The pages that it should have saved are forgotten, so a later power loss shows whether the server relied on them. | strace fails the system call, however it is made, and `syncfs` and `msync` too. |
| no threads, or no descriptors | The C library's functions fail. | `clone` fails under strace, and the limit on descriptors is 3. |

Only the preloaded library can lose power, because only it knows what was synced. The audit does not use that library, so that its servers run on real fsyncs.

After the change, `make audit` played all 269 faults and checked 237,767 answers, on 32 cores with load averages of 60 to 130. No answer was wrong, and **two reads missed their deadline, both in the fault `squeeze`.**
The injector is not the cause. The two scenarios with that fault then ran side by side on the same binaries: 9 reads missed with the audit's earlier code, and 8 with the injector. They [also miss on a machine that does nothing else](audit.md#finding-16), when they share its disk.

## What it found

No wrong answer and no lost write, in any run. It found two bugs, both of service:

1. **A read of the newest epoch failed with `EpochExpired`** (`split`, 2 of the first 6 seeds). The client took its
   epoch from servers that were cut off from the catalog, and a server of the majority then called it expired. With
   ten minutes' retention it needs a cut of ten minutes; the checker's five seconds made it common. The client now
   begins again above that epoch (`da51ebf`).
2. **A server that started on a failing disk exited** (`storm`, 6 seeds of 6), though one that was running would have
   waited for the disk. Exiting with a clear message was arguable, but it made healing depend on a supervisor. It now waits
   (`0a92f06`).

Reading the code beside the first clean runs showed a blind spot: replicas made a checkpoint after a minute or 16 MB, so a
run hardly compacted, cut its log or copied a segment. A write is now also checkpointed when its epoch expires
(`b33e9a9`), which changes nothing at the default retention, and one seed in ten writes enough to fold segments.

## Where the checker was wrong

Each was replaced by a rule as strict. No limit was changed.

| it demanded | but | now |
| --- | --- | --- |
| that every failed read names a lost partition | on three servers the catalog is lost too, and a pin's name is looked up there first | that one case may name none |
| that a drain is accepted | three servers have nowhere to put the replicas | it demands the refusal |
| writes with half of four members cut off | half is no majority | it cuts a true minority |
| that a partition whose replicas are cut off fails | a client on their host reads through shared memory (seen before it failed) | such a client must fail when they are killed or paused |

## Planted bugs

`make planted` applies each patch in `tools/check/planted` to a copy of the source. A cargo feature would not go stale as
patches do, but would leave ten lies in the product's source.

| bug | caught as | when |
| --- | --- | --- |
| no fsync | 1: the graph cannot be read at the end | the first power loss of all |
| one copy acknowledged | 1: acknowledged with two disks failing | the first such fault |
| a mixed epoch | 2: the batch of epoch 8, tagged 6 | before any fault |
| a stale row in the cache | 2: right neighbors, wrong row | before any fault |
| a biased draw | 4 | before any fault |
| a retry applied twice | 1, 2 and 4: lists too long | the first run |
| a vote before catching up | 6: two writes at one position | the first catalog trap |
| a false lag | 3 | before any fault |
| one replica's word taken | 5 | the first loss of two |
| an answer before catching up | **missed in three traps**; then 8 | the first trap |

The miss was the most useful result. A forgetful replica fools only a client that has seen nothing newer, and only until
its epoch expires, and all our readers spent those seconds waiting out three-second deadlines. So the trap had
been passing without being able to fail. A thread now probes the partitions at risk with a new client for each call
(`43ab3c3`).

## Time limits on a busy machine

We assumed that limits of seconds would hold on any machine. With 200 runnable threads on 32 cores, one run had two writers wait
3.08 and 3.10 s, against a limit of 3. Its logs show the catalog's leader stepping down for want of heartbeats
when no link was faulty, and reads through the proxies taking up to 2.4 s while those through shared memory took milliseconds: we take it that the proxies
were starved. In another, six calls of five clients returned at the same instant, 0.5 to 0.6 s late. We kept the
limits, and count both as misses. The report now says how long the checker itself was held up, which excuses
nothing but tells the reader.

## The end of a trap

[The audit](audit.md) found what the checker had not: just after a trap, B has caught up and C has not, and the two are a
majority for C's old epoch. The checker stopped judging the moment A was started again, so it never looked (`4f6ac1a`).
Now a server tells each reader the epoch that was newest when it started, and a read below that begins again (`0e11cc3`).

A second reader of that fix found two holes (`b3cd08f`):

- `UnknownNode` was taken from one replica, and never held against that epoch. So a node that the trapped write had made
  was called unknown. It now needs a majority, like any answer. That costs one more round, on the way to an error.
- A replica that is rebuilt on a server which never restarted vouched for old epochs too. It now counts from its own
  opening. This one was found by reasoning, and no test shows it.

The random trap is a poor guard here: with the fix taken out, the two traps of `make test` still passed, since the moment
lasts about 100 ms. So `a_replica_that_has_caught_up_vouches_for_nothing_older` makes it last, by keeping C cut off from
the servers alone. It fails without either commit. The audit's six traps then had no wrong answer.

The price: with A dead and C cut off from the servers, reads of their partition fail where they would have been stale.

## The replaced tests, reviewed

By someone who wrote neither the tests nor the code. "Broken once" means that the code was broken on purpose, and the test failed.

| test | what changed | verdict |
| --- | --- | --- |
| `a_forgotten_acknowledgement_does_not_complete_a_majority` | Rewritten before its first commit, so the old one cannot be compared. | Sound. It asserts that the race is set up. Broken once, by ignoring seals: a read lacks a command in the first seed. |
| `a_cluster_moves_to_other_servers_altogether` | Before its first commit. Its client connects after the new servers have joined. | **Weaker than it need be.** A client that knows only dead addresses can find nobody, so some change was right, and the guide now says so. But nothing showed that a client learns of servers. It is the old client again, and must learn of them by reading. |
| a read at a pin may name no partition (`4a16ec0`) | | The old rule was wrong: the name is looked up in the catalog, before any partition is touched. The excuse needs a pin, no catalog and an empty list, all three. |
| a drain on three servers (`69b1558`) | It must be refused. | The old rule was wrong, and the new one demands the documented error. Drains are still tried on five and seven. |
| same-host clients under cuts (`dbad63f`) | They may be answered. | The old rule was wrong: the cut is in a proxy, which they do not pass, so they do reach a majority. Their bytes, order and lag are still judged, and under kills and pauses they must fail. Real cuts need separate machines. |
| the catalog's trap cuts (n - 1) / 2 (`660f7f2`) | It was n / 2. | The same for three and five members. Of four, the old one left no majority to write the bait. Four cannot be trapped by one disk at all, since any two majorities share two members. |
| `replicas_that_fall_behind_push_back_on_writers` (`010fbb7`) | A wait was removed, when the rule changed from 80 epochs behind to 2 s behind. | As strict: both assertions stand. With the wait, the backlog is over 2 s old at the first write, so the test could not show that a short one is borne. Broken once. |
| `a_node_that_was_just_written_is_known_to_every_gateway` (`fb1732c`) | The gateway is cut from the catalog, not from a peer. | Stricter. The old one did not make sure that the gateway was behind; this asserts it. Broken once. |

None hid a defect of the system.

## A planted bug that was no longer one

After that fix, `make planted` missed "an answer before catching up". The checker was right: the replica did answer too early, but its
server named the epoch of its start, so every reader turned the answer down. There are two guards now, and either is enough. The patch
takes away both, and is caught in the first trap. Two other patches no longer applied, and were made again for the same bugs.

An independent audit reviewed the new patch (`419716d`). It plants the same bug, and is judged as strictly, by the same command and promise.
The audit saw it caught, and saw the old patch give no wrong answer. It also read the two that were made again (`8e8c801`), as the same bugs.

## Starved tests

Once, `make test` got about two cores for sixteen tests at a time, and six of them failed. None saw a wrong answer. Calls ran out of time, as
leaders kept losing their majorities, and a refusal came back as a doubt, as its hedged copy was still unanswered. We changed no limit. With two
tests at a time on two cores, which is what a small machine runs, all 290 pass in seven minutes.

Those runs did show two small bugs. A leader that stepped down said for a moment that it had no seat, having read a new Raft's blank
metrics. And a Python trainer of `shoal bench` printed a traceback if it was stopped in the middle of a line of its orders.

Another starved run found a worse one. A client whose budget of hedges is spent waits a second for a silent server, and then avoided it for only
20 ms, so each round of one batch could wait again. With one server paused, reads ran out of their three seconds. A silent server is now avoided
for twice as long as it was waited for (`0296dab`).

## Four failures on a crowded machine

`make test` passed six times in a row, and then failed twice while other builds held the load at 150 to 220 on 32 cores. No answer was wrong.
We read the records and the servers' logs, and changed no test.

**`majorities_fail`: the client wasted time.** Two of five servers were paused, and a read of a partition that had its majority ran out of three seconds.
This was not starvation: meanwhile another writer's writes took 20 to 80 ms. One client's reads of a single row took 0.3, 0.5, 0.7, 1.4, 1.9 and then 2.9 s.
The record does not hold single calls, so the cause is inferred. The scheduler had two faults that give this pattern, and `crates/scheduler/tests/silence.rs` failed on each:

- Every call to a paused server counted towards the usual silence, so reads of the lost partition drove the wait before a hedge to its limit of a second,
  for all of the client's reads. In the test it was 995 ms after a long outage, and 191 ms after a short one.
- When a read needed one of two avoided replicas, it chose at random, though one had just answered and the other had been silent all along.
  In the test, 23 of 50 reads waited for the silent one.

Now a server that is silent for two calls in a row is taken to be down until it ends a call. Its silences say nothing about the others, and it is asked last.

**`disks_fail`: starvation.** Ordinary reads of every client took 0.4 to 1.5 s, and the lag rose to 3 s. With one server down, the catalog's leader
heard from no majority for 800 ms and stepped down, and the election took 1.3 s. The read that failed was of a pin, whose name only the catalog can look up.
It was sent four times, and lookups that had begun later were answered from 70 ms before its deadline on. We changed nothing for it.

**`servers_fail_while_a_window_moves_and_clients_read_the_past`: starvation, and an election that had to be repeated.** This too was a pin's lookup,
begun as the leader was killed, while ordinary reads took 0.4 to 0.9 s. Server 3 was elected, lost its office 0.23 s later, and was elected again 0.94 s after that.
Server 2 never followed it in the first term. Most likely it had stood in that term with a higher ballot: that deposes the winner, whose followers then refuse all
candidates until its lease ends. The lookup missed the second election by some tens of milliseconds. It takes two candidates within one
round of votes, which is short unless the machine is starved. [It has since been fixed.](#a-winner-that-is-deposed)

**The test of a halted partition: a refusal came too late.** A write that cannot succeed is held by each server until its deadline, and the client sends further copies meanwhile.
Each copy was left a tenth of the *remaining* time for its reply: of two seconds, 200 ms for the first and 60 ms for the third. One refusal missed that, so
the client rightly said that the write was in doubt. Later copies of a change are now left as long as the first, up to 200 ms. A machine that delays a reply
for longer still gives a doubt.

One more test failed while we looked: `test_a_pass_goes_on_without_one_server_and_resumes_after_losing_two` got 25 batches where it allows 22. It counts on
two batches being fetched ahead, which was the default until the loader began to choose its own depth. It now asks for two, and its assertions are unchanged.

After these fixes, `make test` passed ten times in a row at `96ad28d`, in 198 to 234 s each, while other builds ran on the same machine.
Each run passed 491 Rust tests and 347 Python tests, and reported 7 and 8 as skipped.

## A winner that is deposed

Ballots are ordered by term and then by member, so two candidates can run in one term. If the lower one wins, the first reply of the higher one deposes it. Its followers
then refuse everybody else for the half second of its lease, and wait for a timeout after that.

In the simulation, slow links alone showed this in 2 of 300 elections among five members, and in none among three. So the test scripts it: a rival is cut off just as it runs, and returns after the others have elected a leader.

| option | why, or why not |
| --- | --- |
| One vote for each term, as in the Raft paper (reasoned about) | It changes the formats on the wire and on disk, and votes can then split. |
| Ignore the rival's reply (reasoned about) | The rival would never follow, so the group would run with one member fewer. |
| Any deposed leader runs again at once (reasoned about) | A leader that returns from a pause would depose its successor, and two members could depose each other for ever. |
| **It runs again if the rival is of its own term and cannot win** | Followers accept their own leader despite the lease. It asks the others first, and waits 150 ms at most for their answers. |

In the test's first run, nothing was acknowledged for 730 ms. Now no gap in its 40 runs is over 250 ms. The change only starts an election sooner, which Raft allows at any time.

## A failure on an overloaded machine

`processes_and_links_fail` failed once, while several builds and test runs shared the machine. After the leader was killed, the next one needed about 2.8 s to be elected and commit, where it usually needs one.
A read of a pinned epoch gave up just before that. The test's `--slack` widens the limits that a record is judged by, but not the timeouts of its calls, so it does not cover this. We found no cause in the service, and changed neither it nor the test.

## Zones

`--zones` puts the servers in three zones, and adds the fault `zone-down`, which owes full service. A cluster then counts as healed only once no partition has two replicas in a zone.
It is a switch because one more kind of fault would change what every existing seed plays.
