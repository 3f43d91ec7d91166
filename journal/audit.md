# Eight independent audits

Each was made by someone who wrote none of Shoal, from the documents and the public interface alone: the `shoal` command,
the Python package and the gRPC call. The first wrote a recorder, a model of the graph and a checker, in [tools/audit](../tools/audit).
Each later one reviewed and extended them. Since the fifth, the faults are caused by [the same injector](checker.md#one-injector) as those of `shoal check`.

[The eighth](#the-eighth-audit) found no wrong content and no lost write. Two of its findings are open.

[The seventh](#the-seventh-audit) checked 612,914 answers through 593 faults, up to `b5fca72b`. None was wrong, and it found one bug, in `/ready`.

The sixth checked 542,252 answers through 437 faults at `fbdaf6d`. **No answer was wrong, and no acknowledged write was lost. In the fault `squeeze`, ten reads failed at their deadline
and two had a lag of over 5 s, which is finding 16.** That finding has since been [fixed](bugs/short_of_memory_reads_fail.md). Finding 15 of the fifth audit was not seen again, but no change was aimed at it.

```sh
make audit                                                              # everything, with seed 1
.venv/bin/python tools/audit/run.py --only traps --faults trap:wipe     # one fault
```

Everything takes about twenty minutes and wants 16 free cores. It needs Linux with iproute2, util-linux and strace, and was run as root.

## A run at format 14

All 55 scenarios ran once at `4c04f359`, with the seed 4101, on 16 cores of their own. The other 16 were busy. **Of 365,438 answers none was wrong, and none of 189,108 acknowledged writes was lost,** through 456 faults.
The seven scenarios that had missed limits on time on eight shared cores (`swarm`, `swarm-cuts`, `waves`, `stragglers`, `races`, `lists` and `rules`) missed none. Three others missed the three seconds of a write 21 times:

| scenario | fault | misses | what was seen |
| --- | --- | --- | --- |
| `waves-cuts` | `flap` | 2 | No write for 3.1 s. |
| `unborn` | `short_memory` | 14 | No write for 3.6 s. The two writes that we looked at were far ahead of another feed, and waited for it. |
| `upgrade` | a pause | 5 | Writes were refused after 4.5 s, since a second replica's memory was nearly full. |

We did not trace them further.

## The eighth audit

It followed format 12: sealed lists, sealed rows under the default step, changes of rules, tellers, packing and rows in 8 bits. Its 84 runs checked 492,561 answers and 310,969 acknowledged writes through 699 faults.
**No answer differed from what its epoch held, and no acknowledged write was lost,** except those that a restore or a forced swap gives up. Fourteen runs failed. [Every run](../benchmarks/faults/audit-0eab1044.json) is kept, with its seed, build and load.

The builds were `26cd78fa`, `1d4f86bc` and, for the last 55 runs, `0eab1044`. **The machine was again not quiet.** It has 32 cores, and during those runs the load was between 57 and 383. Most folders were in memory.

### The scenarios that the eighth added

The models are from the documents. Only the sizes at which sealing and packing begin, and the name of the lists' files, were taken from the source.

| scenario | what it adds | what shows that it was reached |
| --- | --- | --- |
| `lists` | Sealed lists and rows are damaged, copied, and read on servers of 96 MiB | Reads without features went to the disk, and writes made new sealed files |
| `rules`, `rules-feeds` | The window or the row step changes every three seconds, also with feeds and `--drop-idle` | 153 changes |
| `unborn` | Edges that are earlier than their node's first row | 149,782 neighbors had to be zeros |
| `tellers`, `tellers-one`, `tellers-tree` | Batches of 128 seeds or more on 9 and 36 servers, while voters are cut off, paused, killed and rolled back | Batches were answered while the clients could reach no voter |
| `packed`, `eight-bits` | Wide rows of usual values, and of values one bit away from those | 303 answers without a cache took under 80% of their bytes |
| `upgrade` | From `84c61b27`, one server at a time, partly back, and on, with old and new clients | Lists and rows were sealed afterwards |

### The runs of the eighth that failed

| runs | what failed | whose fault | what was done |
| --- | --- | --- | --- |
| `lists` 9801 and 9902, `upgrade` 9801 and 9905, `rules` 9804 and 9911 | **With 96 MiB a server and one server paused, writes waited up to 4.6 s, and some were refused as overloaded.** The limit is 3 s | Shoal's. It showed at loads of 39 to 233 | **Open** |
| `traps` 9906 | **Two reads lacked a write that was acknowledged 0.2 s before they began.** Their new clients waited 4.7 s for two killed voters, and then got the older epoch that the third had | Shoal's, by the audit's rule. The bytes were right and the `lag` of 4.97 s was true, so promise 3 holds as written | **Open,** and the rule is unchanged. `84c61b27` gave six such answers in eight plays of `replace_both`, which are not in the totals |
| `rules-feeds` 9801, `rules` 9802 | A change of rules shared its epoch with earlier writes. Every answer was right | The document's, which promised an epoch of its own | It now says that a change ends an epoch, and the checker demands that |
| `churn-cuts` 9901 | 545 reads and 143 writes succeeded while two voters were cut off | The test's. With its timer of 20 s one voter was replaced, as [documented](../docs/faults.md#two-replicas-of-a-partition), and all those calls ended after the copy began | `churn-outage` now plays that fault with the same load and rule, and without the timer. It passed with that seed. `churn-cuts` plays `outlive` there, and was not run again |
| `packed` 9801, `upgrade` 9801 | A key seemed to be accepted with other contents, eight times | The new test's. In all eight, both rows had only usual values and were equal | An altered write now differs in exactly one bit |
| `tellers` 9801 | `readers_trap` could make no write | The new test's. All other servers were readers, so it cut two voters off from the catalog | It plays `trap` there, and the same seed passed |
| `waves` 9915, `types` 9916 | Neither finished within 480 s. In `types`, **two writes waited over 3 s,** and one took 7.4 s, which is past its deadline | Not known. The load was 174 to 380 | Both records were whole, and were judged afterwards. No answer was wrong |
| the probe of upgrades, twice | A drop was refused | The probe's, which was older than that guard | It forces the drop, and passed |

### The review of changed tests

Every change to an existing test or checker from `84c61b27` to `70ec9382` was read. **Three made a test weaker, and all three were undone.**

- Two scripts that hold the refusal of a large write to 3 s had been replaced by tests without real time. They are expected failures again.
- The graph's model had begun to use the product's arithmetic of row steps. It has its own again, though it still takes the time of a change of step from the product.
- `make soak` had gone from eight servers to three, with a third of the faults.

These were accepted. No other limit, timing, load or seed was eased.

| the change | why |
| --- | --- |
| A reader may be five steps from a voter, not three. A replica waits at least 6 s for its rows, not 11. Prefetching goes deeper, and 8-bit rows can be stored | Each follows a documented change of design |
| Three tests of full memory have more nodes, with the same limits | Sealed lists leave memory, so the old graphs no longer filled it |
| The oracles give zeros before a first row, a recreated node its new row, and typed rows the longest window's horizon | Each agrees with the documents |
| The new `check --long-history` writes 200 rows at once, not 60 MB | [Such a write](../docs/memory.md#large-writes-and-many-at-once) cannot fit its servers of 256 MiB |
| The simulator's judge counts the voters that a teller relays | That is the design. Its tellers are ideal, so only real clusters test them |
| The test of prices does not count evicted code as heap | Its limits are the same |

### What the eighth did not check

- **Any change after `0eab1044`.** Several fixes to sealing, to the division of memory and to renewals came later.
- Limits on time on a quiet machine.
- Six of the 43 probes at `0eab1044`. Five were skipped, and one had not ended after twelve minutes. The other 37 passed.
- Separate machines, a GPU, tellers with times or types, changes of rules with types, and sealing on a disk that is nearly full. Other testers found [bugs](bugs/README.md) that these runs did not reach.

## The seventh audit

It followed format 11, feeds, the new rules for histories, relays, readers, fast repair, sealed rows and types. Its 34 runs checked 612,914 answers and 257,258 acknowledged writes through 593 faults.
**No answer differed from what its epoch held, and no acknowledged write was lost,** except those that a restore or a forced swap gives up. Eleven runs failed. [Every run](../benchmarks/faults/audit-b5fca72b.json) is kept, with its seed, build and load.

**The machine was never quiet.** It has 32 cores, and the load was between 87 and 1,235. Most folders were in memory. Main moved meanwhile, so there were four builds:
`f426fe81` with one more commit to the client, `06b306f1`, `f674483a` with the fix below, and `b5fca72b`. Two starts with a Python package of the wrong commit were ended without a verdict.

### What is new in the tool

| scenario | what it adds |
| --- | --- |
| `readers`, `readers-time`, `readers-restores` | 9 or 12 servers with 3 or 4 partitions. Readers are cut off, paused, wiped and rolled back, also with feeds, a window and restores |
| `repairs`, `readers-traps` | Two voters are lost for long enough that one is replaced. In the trap, the third voter and every reader lack the last write |
| `relays` | 36 servers and 36 partitions |
| `types` | Two types that share ids, four relations with their reverses, and two groups. Its model is from the documents, and shares nothing with the oracle |
| `sealed` | Reads as of past times while steps are sealed, and their files are damaged and copied |

### The runs that failed

| runs | what failed | whose fault | what was done |
| --- | --- | --- | --- |
| `shoal check --servers 12 --faults 8 --seed 1` | The cluster did not heal after images were put back | The checker's. It left one server with later writes, and expected it to give them up by itself, which [the rules](../docs/histories.md#two-histories) forbid | It now demands the stop, runs `shoal restore --keep`, and demands all the rest and a new history |
| the same with that checker, and seeds 8211 and 8212 | Stopped servers said that they were ready | **Shoal's** | [Fixed](bugs/stopped_server_says_it_is_ready.md). All three seeds then passed |
| `shoal check`, seed 8242 | A healthy cluster had unevenly spread voters after `disk-limit` | The checker's. Readers are given up for five minutes, and voters stay three to a server | It now demands at most three there. The seed then passed |
| `shoal check --servers 36`, seed 8231 | `crowd` could not open 21,600 sockets | The machine's limit is 20,000 | Not judged. Seed 8232 played twelve other faults |
| the second recorder, seed 8251 | 57 right batches were answered while two of three replicas were gone | The recorder's. The logs show one being replaced within its 12 s outage, as [faults.md](../docs/faults.md#two-replicas-of-a-partition) now says | With `--replace-after 8h`, the same two faults gave no batch |
| `readers-traps`, seed 816 | 11 answers lacked a write | The new test's. All began within 0.17 s of the acknowledgement and had a true `lag`, while clients still reached two voters | In that fault the rule begins a second later |
| five scenarios, seed 815 | **41 limits on time were missed,** and one of those was a failed read | Not known. The load was 200 to 350 | At a load of 100, the same seed missed none. That does not cancel them |
| `races`, seed 811 | 2,132 gRPC writes were never sent | The auditor's, who ran a copy of the tool without the protocol's file | Its other clients got nothing wrong, and seed 813 passed |
| `stragglers`, seed 811 | One fault was left out for lack of time | The load | |
| the probes | Three expected the old default of `--max-jump`, or no induced subgraphs. **A batch of 2²⁵ edges took over 60 s** | The three were out of date. The fourth is not explained, and the load was over 200 | The three follow the new rules. That batch took 4.5 and 6.6 s alone, and its probe passed later |

While the servers are stopped for another history, the status also says to wait for an election, and to start the rival server, which is running. Its first line is right. That was [changed later](bugs/status_of_two_histories_gives_useless_advice.md).

### What the seventh did not check

- Any change after `b5fca72b`, and limits on time on a quiet machine. All runs of `shoal check` but the last three had 3 s of slack.
- The scenarios `swarm`, `waves-cuts`, `churn-three`, `churn-cuts`, `news`, `idle-directed`, `races-kept`, `large-directed` and `undeclared-again`. Seven probes were skipped, so no upgrade or conversion was tried.
- Separate machines, more than 36 servers, and old rows that do not fit in memory.
- Of [the new promises](../tools/audit/PROMISES.md#feeds-and-times): C3 to C5, H4, R4, Y7 and N1 to N3, `time_slice`, and `import_features`. Only `shoal check --typed` checked Y4 to Y6.

## The sixth audit

It ran all 33 earlier scenarios unchanged, and added one. The release build of `fbdaf6d` ran on four separate virtual machines with 8 cores each, which did nothing else. Each scenario had all its
servers on one machine, and up to five ran at once. Their folders were on the machine's disk, except in one run. Every run is in this table, and [the raw verdicts](../benchmarks/faults/audit-fbdaf6d.json) are kept.

| seed | scenarios | faults | answers checked | result |
| --- | --- | --- | --- | --- |
| 1 | all 33, with `churn` and `churn-three` side by side on a machine of their own | 269 | 243,722 | nothing wrong; 5 reads failed in `squeeze`; no other miss |
| 71 and 72 | those two, side by side | 46 | 94,988 | nothing wrong; 5 reads failed in `squeeze`, and 2 had a lag of over 5 s |
| 1, 71 and 72 | those two, each alone on a machine | 69 | 149,548 | nothing wrong, no limit missed |
| 1 | those two, side by side, with their folders in memory | 23 | 51,328 | nothing wrong, no limit missed |
| 1 and 71 | `consumers`, which is new | 30 | 2,666 | nothing wrong, no limit missed |
| 1 | those two, side by side, with the servers and package of `7e5e3a8`; not in the totals | 23 | 47,317 | nothing wrong; 3 reads failed, and 28 writes waited over 3 s |

The runs alone, in memory and at `7e5e3a8` were made after the first misses, to find their cause. They do not cancel those misses.

All ten promises were checked [as before](#what-is-promised-and-how-it-was-checked), and kept. The full run had 129,006 acknowledged writes, looked for 13,831 refused ones, and went through 36 histories.
The checker noticed all 58 corrupted records. Findings 12 to 15 did not show, and `churn-cuts` saw its merge. The writes in `squeeze` met their limits in every run of `fbdaf6d`.

### Finding 16

**When every server is short of memory, a read of 10 to 20 MB can fail at its deadline of 5 s. [Fixed](bugs/short_of_memory_reads_fail.md) since.** [memory.md](../docs/memory.md#when-it-is-full) says that reads go on, and the audit allows no failed read in `squeeze`.
It does not take an overloaded machine: it showed in all six scenarios that ran side by side with nothing else. `--seed 1 --only churn,churn-three` plays it.

Each read that failed was the audit's own read of every row, 40,000 or 20,000 of them. It raised `Unavailable` after 4.9 s, so it kept promise 5. The other clients' reads took at most 2.04 s.
With seed 71, two reads by new clients were also answered with a `lag` of 6.2 and 8.4 s. Those lags were true.

| `churn` and `churn-three` | reads of every row during a shortage | failed | the others took |
| --- | --- | --- | --- |
| side by side, on one disk | 24 | 10 | 0.65 to 4.33 s |
| the same at `7e5e3a8`, on the same machine | 8 | 3 | 1.06 to 3.88 s |
| each alone | 24 | 0 | 0.82 to 3.55 s |
| side by side, with the folders in memory | 8 | 0 | 0.04 to 0.06 s |

The disk seems to be the limit. The servers drop their rows from memory, and during the squeeze of seed 71 the disk made 72,000 to 97,000 reads a second, of about 1 KB each.
The host also took up to a quarter of that machine's time in those seconds. A read of every row takes about 0.1 s or less once the memory is back. The code of `7e5e3a8` fails in the same way, so the cause is not a change since then,
although the fifth audit did not see it. All the runs side by side on a disk used one machine, and the others used the other three, so a slower machine may be part of the difference.

Several of the errors say that "no majority" answered and that servers were silent, while every server was running. None of them mentions memory or the disk.

### Bookmarks, and short timeouts without a majority

The new scenario, `consumers`, has 15 faults. Two replicas are paused, killed and cut off, three of the catalog's five members are paused, the network splits, and all servers are killed.
Then single servers and the leader are killed and paused, and consumers are frozen, replaced and killed. The counts are those of both seeds.

| the promise | what the record must show | checked | verdict |
| --- | --- | --- | --- |
| A Python consumer with `bookmark=` loses and doubles nothing | Five consumers write three streams, so some are rivals. The final graph has each record below the bookmark once and in order, and every read on the way has a prefix of its stream | 58,931 records; 7,485 acknowledged writes; 679 in doubt, of which 128 were applied; 2,863 reads | kept |
| A refused write with a bookmark writes nothing | The node that only it creates does not exist at the end. An `InvalidArgument` needs another write that moved the bookmark from the same value | 2,347 `InvalidArgument`; 249 `Unavailable` | kept |
| An `Unavailable` write never appears later | Writers use timeouts of 3 ms to 3 s, and never send a refused write again. The node that only it creates is unknown at the end | 2,025 refused writes looked for; 1,564 `Unavailable` during faults of several servers | kept |

The checker of this scenario noticed each of eight corrupted records, such as a lost write, a doubled record and a refused write that appears.

### What the sixth did not check

The auditor listed the promises of [promises.md](../docs/promises.md), [faults.md](../docs/faults.md) and the changelog. The audit covers the ten promises and the main rows of both tables of faults, but not these:

- Any change to the code after `fbdaf6d`.
- Power loss, clock jumps, delay, and a cluster that is spread over several machines. `shoal check` has those.
- A replica or a member of the catalog that halts, and a partition that is full of versions. The public interface cannot cause a halt.
- The thresholds of the reserves of disk and memory, the `ballast` file, and memory that is really short. A paused server while all the others are full.
- That no server is replaced while half are silent, most of the mistakes that a server refuses at its start, and upgrades.
- `shoal.torch`, and so `balance=True`, ranks and `edge_label_time`. Node and edge types, timestamps, `edges_before=`, `near=`, and renewal with bookmarks.
- A `shoal drop` during an import with string ids. The wording of the status and of errors, and the changelog's claims about speed.
- That a key lasts an hour, and the largest sizes in the table of limits.

## The fifth audit

It checked 280,799 answers through 328 faults at `96ad28d`. No answer was wrong, and no acknowledged write was lost. It saw one server panic and three other limits missed, which are findings 12 to 15.
Findings 12 to 14 were fixed then, and finding 15 [later](bugs/healthy_while_reads_are_stale.md). [A repeat](#the-repeat-after-the-fixes) at `7e5e3a8` checked 270,292 answers through 269 faults, and none was wrong.

It ran every earlier scenario, and added five for what had changed since `2c36274`. The release build of `96ad28d` ran on four separate machines with 8 cores each. Each scenario
had all its servers on one machine, with their folders on its disk, and up to five scenarios ran at once. [The raw verdicts](../tools/audit/results/96ad28d.json) are kept.

| seed | scenarios | faults | answers checked | result |
| --- | --- | --- | --- | --- |
| 61 | all 33 | 269 | 257,569 | findings 12 to 15; [an error of the test](#changes-to-the-tool); the misses below the findings |
| 61 | the three that had that error, once it was corrected | 23 | 5,382 | findings 12 and 14 |
| 62 | the five new ones | 36 | 17,848 | finding 14 |

Rehearsals with seed 60 on earlier builds are not counted. Neither is one run that printed the status while memory was short.

### Findings 12 to 15

12. **With one faulty server, a write that names a missing node can wait 3.8 to 4.5 s. Fixed by `7e5e3a8`.** The limit is 3 s, and the fourth audit saw it kept. It showed in 101 writes of the full run,
    when a server was paused, or the leader was cut off or flapped. Of those, 99 ended in a true `UnknownNode` or in doubt, shortly before their deadline of 5 s. The other two named a node that
    another client may have created meanwhile, and were acknowledged. `--seed 61 --only swarm,swarm-cuts,leaders` plays it.
    Such a write now ends in doubt after 2.1 s, and [faults.md](../docs/faults.md) was changed to say so. In the repeat, the longest of 44,627 writes that the limit applies to
    in those three scenarios took 2.15 s, and 96 of them ended in doubt after waiting 2.1 s or more.
13. **A server panicked when it could get no memory. Fixed by `3d36b72`.** The message was "out of memory", from `crates/graph/src/machine/words.rs:85`. The server then stopped, was started again and caught up, so no client was harmed.
    The audit lets such a server die, but not panic. It was seen once, with `--seed 61 --only exhaustion`.
    The server still stops, but now at once and with its usual message for a lack of memory. The repeat reached that line three times, and no server hung or reported a panic.
14. **With `--drop-idle`, `shoal status` can count more nodes than there have ever been ids. [Fixed](#after-the-repeat).** It gave 43,067 where the epoch held 20,767. A node that is created anew seems to count again until
    compaction. [time.md](../docs/time.md) says that the count can be far too high, but the audit's bound is the number of ids. Both scenarios with large writes passed that bound in every run. `graph.ids()` was exact.
    The repeat saw it again in both, with 43,231 nodes for 22,314 and 34,896 for 21,141.
15. **Three reads had a `lag` of over 5 s just after the catalog came back. [Fixed since](bugs/healthy_while_reads_are_stale.md).** The network had been whole for under a second, and `shoal status` had just said healthy. The `lag` was true.
    The repeat did not see it, but no change was aimed at it.

Two more misses remain. In the fault `squeeze`, every server seems to have no memory for some seconds, and 14 writes waited over 3 s or were refused. That is the new
[reserve of memory](../docs/memory.md#when-it-is-full) at work, but the audit's rule is older. The rule was left as it is, because any excuse would loosen it. And `churn-cuts` again saw no merge of its lists.
So `make audit` does not end with status 0.

### What was new, and how it was checked

The earlier scenarios checked the ten promises [as before](#what-is-promised-and-how-it-was-checked), and all ten were kept. The counts here are those of all three runs.

| the promise | what the record must show | checked | verdict |
| --- | --- | --- | --- |
| Writers that create the same node at once share it | Every answer equals the model's, though the writers use different gateways and hints | 38,272 races | kept |
| Large writes commit on a busy `--drop-idle` graph | Writes of 12,000 edges and 2,500 rows meet the limits of any other write | 385 writes; 315,921 nodes created anew | kept |
| `keep_rows` replaces no row, and a write may have several rows of a node | Rows as of each time equal the model's, and two rows with one time are refused | 6,323 and 8,512 writes | kept |
| `ack.late` counts what got a later time | It equals the model's count, and is the same in a repeated acknowledgement | every write to a graph with times | kept |
| 8-bit rows are clamped and rounded to the nearest | The bits equal those of the audit's own rounding, while the rows are rewritten | 5,570 answers; 5.4 million rows from caches | kept |
| An export gives the same graph, whether imported or ingested | The copy's nodes, edges and clock, and its rows at about 50 times, equal the model's at the exported epoch. A server is killed in each command, and the ingest is killed too | 19 imports and 19 ingests; 53 of the 57 commands were still running at the kill | kept |
| A loader on a snapshot makes the same pass, whatever is written | Each batch equals the model's, and each pass equals the first | 332 passes | kept |
| Histories do not mix when images go back on four of five servers, with no `shoal restore`, and the fifth returns later | The rules of promise 9 | 12 such faults | kept |

The audit now corrupts true records in six more ways, such as a wrong `ack.late`, an ignored `keep_rows` and a copy of another epoch. The checker noticed each.

### Changes to the tool

No limit, timing or workload of an earlier scenario was changed. The model learned `keep_rows`, several rows of a node and 8-bit rows. Three checks became stricter: `ack.late` is judged, a write's `UnknownNode` must
name ends that it could not create, and the final read includes the nodes that `create_missing` made.

The new pinned loader at first asked for some seeds as of a time before they were created anew. The service rightly answered `UnknownNode`, 1,132 times, and the checker called that wrong. The loader now
takes only seeds that existed by then, and any `UnknownNode` from it is still wrong. A second auditor has [checked that correction](#two-second-checks).

### The repeat after the fixes

Another auditor, who wrote neither the service nor the tool, ran all 33 scenarios once with seed 61 on the release build of `7e5e3a8`. The tool was not changed.
The scenarios ran in the same groups as before, on three separate machines with 8 cores each. [The raw verdicts](../tools/audit/results/7e5e3a8.json) are kept.

| seed | scenarios | faults | answers checked | writes acknowledged | result |
| --- | --- | --- | --- | --- | --- |
| 61 | all 33 | 269 | 270,292 | 147,693 | nothing wrong; findings 12, 13 and 15 not seen; 16 misses in five scenarios |

All the misses are of kinds that were seen before, and `make audit` still does not end with status 0.

- In the fault `squeeze`, 11 writes were refused as `Unavailable` after 4.4 to 4.6 s. No write was acknowledged for 5.6 s in `churn-three`, and for 6.7 s in `churn`. These are 13 of the misses.
- Finding 14 showed in `large` and in `large-directed`.
- `churn-cuts` saw no merge of its lists, so that fault was again not tested there.

### After the repeat

These changes were made by a developer, and are not part of an audit.

**Finding 14.** A replica reported the slots that it had in use, and a node that is created anew takes a new slot. It was first made to read all its slots for each status, and now [keeps a running count](births.md#counting-the-nodes-that-exist).
Counting the directory's ids would have been free, but would still have included idle nodes. With the first of these and seed 62, `large` and `large-directed` had no miss.

**`squeeze`.** A gateway asked the full servers again until the write's deadline. It now gives up once they have measured their memory again, and the client sends no further copy after 1.5 s.
In one run on a crowded machine, 34 writes were refused after 2.0 to 2.3 s, and none was left in doubt. No write is acknowledged while the shortage lasts, which is 3 s and the time that the audit takes to read every row twice.
The audit counted such a refusal as a miss. It held this fault to the limits for one faulty server, although every server is shown 1 MB of free memory, and [memory.md](../docs/memory.md#when-it-is-full) promises a refusal then.

An independent reader, who had written neither the audit nor the fix, judged that rule wrong and specified one that is as strict. A developer then wrote it as specified:

- The record has a window from each mount of the false `/proc/meminfo` until 1 s after its unmount.
- Reads keep all their limits: none is `Unavailable`, and lag is at most 5 s.
- Each write still ends within 3 s. The only new excuse is an `Unavailable` that overlaps a window, says "the memory is nearly full", and names only partitions that the write touches.
  Those are its nodes' owners and the partitions that it asks where its ids live. The record cannot show where a node was to be created, so each node that never came to exist allows one more.
- A refused write never appears. Acknowledgements remain allowed, and must be durable.
- The limit of 3 s without an acknowledgement holds outside the mounts, counted from each unmount.
- Each `squeeze` must cause one such refusal, and the status must show the problem.

The checker's test of itself has seven more corrupted records. Among them are a late refusal, one outside a window and one with another cause.
The same reader found the change to the flood that awaits a merge (`f060be9`), and the new assertion in `full_memory.rs`, as strict as before.

**`churn-cuts`** saw no merge because none was due. A partition merges its lists after 524,288 new entries, and the fault stopped after two million entries in seven partitions.
It now allows 15 writes for each partition, and at least the 40 that it did. With seed 61 it then saw a merge. It still stops at the first merge, and still counts a miss if there is none.

### Two second checks

The auditor of the repeat also judged two corrections of tests, and had written neither.

**The pinned loader's seeds (`ids_at_pin` in `races.py`) are as strict as before.** [time.md](../docs/time.md) says that a node is unknown as of a time before it was created, so the first version was wrong.
Every batch is still compared with the model, and any `UnknownNode` from that loader is still wrong. The seeds are chosen with the service's own `ids()` and `created()`, so a service that gave too
late a time could shrink the test unnoticed. The repeat's records were therefore compared with the model, by hand. In all four scenarios the seeds were exactly the imported nodes that the model
has at time 700: all 3,000 in one, and 2,917 in each of the others. The tool does not make that comparison itself.

**The test `a_refused_write_waits_for_a_slow_gateway_but_not_for_a_silent_one` is as strict in what was valid.** This check was made by reading, and the test was not run for it. The test of `5bb07ba` paused a
gateway for 3 s and demanded a certain refusal. A client can only pass that by waiting over 3 s with one faulty server, which is finding 12. The valid demand was that a client hears a slow gateway's refusal
and does not give up at the first one. The new test fails on any outcome in doubt before 2.1 s, and demands a certain refusal in one of five tries with a pause of 1.2 s. It also bounds the wait, which the old one did not.
That bound is 5 s, so only the audit holds the client to 3 s. The test in `window.rs` still demands `UnknownNode` with the exact id. It tries up to five times, and only after an outcome in doubt that took
2.1 s or more. Before `5bb07ba` it tried up to 100 times, after any outcome in doubt.

### What the fifth did not check

- Any change to the code after `7e5e3a8`, which the repeat ran.
- `shoal.torch`, and so a pinned loader's negatives. Node and edge types, `balance=True`, timestamps, renewal with bookmarks, and an upgrade from format version 8.
- A fifth server that returns before the other four have committed anything. A replica that halts, and a partition that is full of versions.
- Power loss, clock jumps, delay, and a cluster that is spread over several machines.

## The fourth audit

It came after the storage, the read path, the placement and the catalog were rewritten, and after restores, time and named graphs were added.
**It saw promise 9 broken in two ways, both after disk images were put back. Both are fixed.** Its last two full runs, at `6daf06c` and `b1f6a82`,
checked 424,137 answers through 466 faults. None was wrong, and no limit on time was missed.

### Its rounds

Every run is here, except those that an error of the tool stopped during set-up. All builds were release builds. The machine has 32 cores and was shared, so
the table gives its load. The servers' folders were in memory.

| commit | seeds | load | faults | answers checked | result |
| --- | --- | --- | --- | --- | --- |
| a developer's build, a little before `0e27088`; in its last minute, perhaps `5e521d6` | 42, on 12 scenarios | 150 | 89 | 56,905 | findings 8 and 9 |
| `5e521d6` | 43 to 49, on 14 scenarios | 110 to 610 | 117 | 87,137 | finding 10; finding 8; [misses under starvation](#starvation) |
| `5a2df2e` | 43, 44, 46 and 48, on the scenario of finding 10; and 50 | 70 | 16 | 29,608 | finding 10 gone; finding 11 |
| `bc9e622` | 42 and 50 again; and 51, on 5 scenarios | 60 | 48 | 63,614 | finding 11 gone; finding 9 again; [one error of the test](#two-rules-that-were-replaced) |
| `c3bba6e` | 52, on 13 scenarios; stopped there, because the code had changed | 30 | 98 | 76,313 | nothing wrong, no limit missed |
| `6daf06c` | **53, on all 28 scenarios;** and 42 on the scenario of finding 9 | 30 | 243 | 244,990 | nothing wrong, no limit missed; one fault did not happen |
| `b1f6a82` | **54, on all 28 scenarios at once** | up to 330 | 233 | 187,397 | nothing wrong, no limit missed; one fault did not happen |

Three runs that met finding 10 could not finish, so their faults and answers are not counted. The fault that did not happen is a merge of the lists in the scenario `churn-cuts`:
its flood of writes caused none that the audit could see. The audit counts that as a miss, so `make audit` may end with status 2.

### Its findings

The numbers go on from those of [the earlier audits](#findings).

8. **With a window, the counts of nodes and edges include what has left it. Documented, not changed.** `shoal status` gave 5,543 nodes where the epoch held 929.
   Batches, `graph.ids()` and degrees were exact. [time.md](../docs/time.md) now says so.
9. **A server that ran out of memory could hang, and not exit. Fixed by `394711d` and `6daf06c`.** A thread panicked for lack of memory, and could not print its backtrace either
   (`RUST_BACKTRACE=1` was set). The first time, three servers of five lived on and were called healthy. After a first fix, `394711d`, another such panic left a server
   silent for good. No answer was wrong. It did not show in three runs after the second fix, one with the same seed, which is too few to prove that fix.
   A failed allocation can also be logged, falsely, as "the group's log has changed on the disk". That was not fixed.
10. **An acknowledged restore could be undone. Fixed by `fdbe359`.** Four of five servers went back to images, and `shoal restore` succeeded. Then the fifth returned with its
    newer disk. Its log of the lost history replaced the others', or mixed with theirs. Servers tried to apply lost epochs to the new history, some exited, and the cluster never recovered.
    It showed in 5 of the 5 runs that played this fault. After the fix, the same seeds and new ones passed.
11. **After images went back without `shoal restore`, clients of the lost history were served. Fixed by `3aa24d8` and `47084ff`.** It needs a lost history that had more elections than the
    new one has had. `shoal check` found it first, and the audit had missed it, so the audit added that fault. Before the fix it saw 75 calls of old clients succeed, and their writes were in the new history.
    With the same seed after the fix, it saw none.

One case was not survived at the time: images go back on most servers, and one that was not put back starts before `shoal restore` is run. [history.md](history.md#a-member-that-was-not-put-back) has the cure.

### What is promised, and how it was checked

Promises 1 to 8 are checked [as before](#the-promises), on all the earlier scenarios, and on the new ones wherever they apply. The counts are those of the last full run.

| promise | what the record must show | at `b1f6a82` | verdict |
| --- | --- | --- | --- |
| 1. Durable | The final graph has every acknowledged write, and none is acknowledged without a majority | 89,534 writes | kept |
| 2. One epoch | Every answer equals the model's | 187,397 answers; 50 million rows from caches | kept |
| 3. Forward only, and fresh | No client goes back, and no `lag` is false | all answers; 565 with a lag over 5 s | kept |
| 4. Uniform, replayable | Every batch is the documented draw, also at old epochs | 36,972 at old epochs, 7,924 of them at pins | kept |
| 5. Whole or an error | No answer without a majority; every error is true and in time | 134 refusals in outages | kept |
| 6. Atomic, ordered | One acknowledgement for each key; refused writes never appear | 5,331 repeated acknowledgements; 9,846 refused writes looked for | kept |
| 7. The layout never shows | One model judges every layout and cache | all answers | kept |
| 8. No amnesia | Promises 1 to 3 after old, empty and damaged disks | all answers | kept |
| 9. One history | Old clients fail. A new history has whole epochs of the old, and nothing of what was lost | 29 histories; 44,597 calls from old ones refused; 5,632 writes rolled back | kept, since findings 10 and 11 |
| 10. Nothing from the future | Edges, rows, clocks and horizons equal the model's; `TimeExpired` and `UnknownNode` are true | 14,397 answers as of a time; 875,938 late edges; 1,767 `TimeExpired` | kept |

| the documents also promise | at `b1f6a82` | verdict |
| --- | --- | --- |
| What [the earlier audits](#the-promises) list, such as no failed read and no wait over 3 s with one faulty server | all scenarios; 253 probes | kept |
| A zone can fail with no effect | 5 losses of a zone | kept |
| Service goes on, or resumes unaided, when descriptors, threads, memory or disk run out | 11 such faults | kept, since finding 9 |
| An idle node is unknown, and can be created anew; `create_missing` gives zeros and replaces nothing | 32,522 nodes created anew | kept |
| 16-bit rows are rounded to the nearest, with ties to even | 5,019 answers | kept |
| A string is one node, whoever creates it. Named graphs are kept apart through `swap` and `drop`. `--max-late` and `--max-jump` refuse a write whole. A loader leaks nothing | 104 probes; 851 writes with strings while servers were killed | kept |

**Restores.** Nine client processes connect anew in each history, and go on calling through all their old connections, snapshots and pickles. Each write creates a node of its own, which shows
whether a history has it. The faults are: all folders put back as copies or as images; a majority of disks wiped or old; `shoal restore` while serving, with a server down, or cut short by a crash;
a server that returns after a restore with the lost epochs; and the same files imported again, after a drop, by a swap or into a new cluster. Each history is judged as an ordinary record, with the writes that it inherited.

**Time.** A second model, written from [time.md](../docs/time.md) and [draw.md](../docs/draw.md), keeps every edge and every version of a row. Writers send times that are late, tied and out of order.
Readers ask about the clock, the middle of the window and its very edge. Five clusters, directed and undirected, meet the earlier audits' faults.

**Exhaustion.** One server, and then all five, lose the means to open a file, start a thread, get memory or write a block, for eight seconds while new connections arrive.
A server may die for lack of memory, and is then started again. It may not panic or hang.

**The checks can fail.** The audit corrupts true records in 45 ways, such as an edge from the future, an answer below the horizon, a wrong clock and a write of a lost history. The checker noticed each.
The checks of promise 9 and of exhaustion have also caught real bugs: findings 9 to 11. The probes of string ids, named graphs and the clock's limits were not shown to fail.

### Two rules that were replaced

Both were new or newly wrong. Someone other than the auditor checked both changes. No limit, timing, workload or seed was eased.

- `shoal status` had to count exactly the epoch's nodes. With `--drop-idle` it must now count at least those, and at most all that were ever created: see finding 8. `graph.ids()` must be exact.
- Every call from an old history had to fail. With seed 51, images went back with no `shoal restore`, and a snapshot that was unpickled afterwards read an epoch from before the backup.
  Both histories hold that epoch, and nothing tells such a client from a new one. That case alone may now be answered, and the model checks its bytes.

### Starvation

With seed 43, other work took the load to 610. Five reads of large batches failed, and one of them outlasted its deadline by 3.5 s. One frozen client had a lag of 8.5 s, and seven faults were left out for lack of time.
These count as misses. None gave a wrong answer.

### What it did not check

- Any change to the code after `b1f6a82`.
- `shoal.torch`, and so `LinkNeighborLoader` and `edge_label_time`. Timestamps, and the export and ingest of times and strings.
- That a window gives its space back. Restores of a graph with times, or of several graphs at once.
- Control groups, and the kernel's killing of a server. Memory was limited by `prlimit`, and threads by making `clone` fail.
- Real disks, power loss, clock jumps, delay and separate machines.
- That a key lasts an hour; graphs beyond 80,000 nodes; more than six servers, or fewer than three.

## The first three audits

These are as they were written. In them no answer had a wrong byte, no acknowledged write was lost, and no `lag` was false.

### What was audited

| audit | commit | build | seeds | faults | result |
| --- | --- | --- | --- | --- | --- |
| first | `f2a60ab`, `8de30c1` | `dev` | 1 to 3 | 163 | findings 1 to 3 |
| second | `147212d` | release | 4 to 6, each on some scenarios | 144 | findings 4 and 5; a stall |
| second | `b5de0a6` | release | 7; and 8 with a flapping leader alone | 110 | a stall |
| second | `142d9cf` | release | 9; and 4 and 5 on the scenarios of findings 4 and 5 | 115 | nothing wrong, no limit missed; finding 6 |
| second | `aacd37e` | release | 10; and 11 on the probes alone | 98 | nothing wrong, no limit missed |
| second | `8c84e91` | release | 12 and 13, each on some scenarios, with 19 traps | 76 | nothing wrong, no limit missed |
| the second's tools | `9458c5d` | release | 21, on five scenarios | 52 | nothing wrong in 42,410 answers; one miss, [the test's fault](#a-frozen-client) |
| third | `df245f8` | release | 31, on the second's scenarios | 98 | nothing wrong, no limit missed |
| third | `df245f8` | release | 32, on four new scenarios | 43 | nothing wrong; finding 7, 19 times; one miss, the test's fault |
| third | `df245f8` | release | 33 on those four, and 34 on a fifth | 55 | nothing wrong; finding 7, 2 and 17 times |
| third | `df245f8` | release | 9, on the scenario of finding 6 | 10 | nothing wrong, no limit missed |
| third | `df245f8` | release | 35, on everything | 153 | nothing wrong; finding 7, 13 times |
| third | `9eafccc` | release | **36, on everything** | 153 | **nothing wrong, no limit missed** |
| third | `9eafccc` | release | 32 to 35, each on a scenario where it showed finding 7; and 37 with folds alone | 48 | nothing wrong, no limit missed |

Every run of the second and third audits is in this table. The audits grew between runs, and no limit was loosened. With seed 12 the
audit's own corrupting of a record crashed. That was fixed, and the same record was judged again.

With seed 32 a new scenario killed one of five servers for good, and waited for health. That needs a spare server for the dead one's
seat, as the documents say. So the scenario ended early. It now has six servers, and the same limit.

During the third audit the host took at most 9% of the machine's time, and 25% with seed 35.

### Findings

1. **After the trap, answers lacked the trapped write. Closed.** C is cut off, A and B acknowledge a write, A dies, B returns
   with an old or empty disk, and C is reconnected. Just after the partition had a majority again, a new client was answered at
   C's old epoch. It showed in 18 traps of 18. It was fixed by `0e11cc3` and `b3cd08f`: see
   [checker.md](checker.md#the-end-of-a-trap). The second audit saw it in none of 67.
2. **A client wrote into another graph. Closed.** A new cluster took the addresses of the old, and acknowledged the writes of the
   old one's client. Now that client's reads and writes fail, and the new graph does not hold what it sent.
3. **Two small ones. Closed.** A key sent again with other contents could give `UnknownNode`, not `InvalidArgument`. And there
   was no `shoal export`.
4. **Writes waited over 4 s while the leader's link flapped. Fixed by `9c67cc0`.** The limit is 3 s. Six writes that were in flight
   at the first cut waited 4.1 to 4.6 s, though a new leader acknowledged others after one. It showed in 1 flapping of 17 before the fix, the stalled run aside.
   It showed in none of 9 after it, with a longest small write of 2.5 s. One of the 9 had the same seed. So few runs do not prove the fix.
5. **A loader outlasted its deadline. Fixed by `8ec264b`.** In a trap, one `next` with a timeout of 5 s raised `Unavailable`
   after 7.3 s. It was seen once, and not after the fix. The audit has no way to cause it at will.
6. **With the leader cut from the servers alone, writes could wait 2.9 s. [Fixed](write-cost.md#a-leader-that-is-cut-off).** That is within the limit of 3 s, but
   [faults.md](../docs/faults.md) said one or two. It showed in 2 such cuts of 4 after `9c67cc0`. Two cuts before it took 1.2 and 1.5 s.
   The third audit timed 34 such cuts, one with the same seed. No write waited over 1.5 s. In 21 flappings none waited over 1.9 s.
7. **A node just acknowledged to another client could be unknown. Fixed by `2e39556`.** [python.md](../docs/python.md) says that a read
   looks for it for half a second. With one server dead, a read gave up after 10 ms. With one silent, it spent all of its time in vain.
   Twice it gave up with no server faulty. This broke none of [the ten promises](../docs/promises.md), since the read's epoch was within its lag.
   It showed in 90 reads of 30,824 before the fix, and in none of 26,955 after it. The table counts 51 of the 90: a read that looks
   for its half second during a fault is no miss, nor one with several servers faulty.

#### A frozen client

With seed 21, one read took 5.03 s and reported a `lag` of 5.14 s. That was counted as a miss. It was the test's fault.
The audit freezes clients on purpose, and this read ended when its client was due to be woken. The answer was right, and its `lag` was true.
In those seconds the thirteen other clients had lags of at most 0.81 s. That client's next read had one of 0.09 s.

The checker did not know when a client was frozen. It excused such clients from three rules altogether, and not at all from a fourth.
The third audit records each freeze, and replaced those four rules. A call that was not frozen is held to all four.

| rule, for a call that the audit froze | before | now |
| --- | --- | --- |
| It ends by its deadline | not checked | checked, less the time frozen |
| Its `lag` is still true on return | not checked | checked, less the time frozen |
| It does not fail with one faulty server | not checked | it may fail only if the freeze took all but 1 s of it |
| Its `lag` is at most 5 s | checked, though nothing can meet it after a freeze of 5 s | it may be more only if the freeze explains all but 1 s |

#### Two stalls

Both count as misses. Neither gave a wrong answer.

- With seed 7, all eleven clusters stalled together for most of a minute. A build at high priority had taken their cores, and the load
  average reached 330. Limits on time were missed 1,723 times. One probe could not finish, as a write of its set-up ended in doubt.
- With seed 5, three clusters stalled together for four seconds, and ten writes waited over 3 s. The cause is not known.
  The clusters shared only the machine.

### The method

Sixteen clusters of three to six servers run in two shifts, each with five to fourteen client processes. Caches, same-host reads
and hedging are on. The graphs are undirected or directed, keep or merge repeats, and have float32 or float16 rows of arbitrary bits.
One cluster uses TLS and tokens.

- **Seven mixed clusters** have two to eight partitions. Their clients are writers, readers with a private, a tiny and a shared cache,
  a same-host reader, a loader, a reader of old and pinned epochs, and one that is a new client for every two calls.
- **Two swarms** have 36 threads that send small writes. Of those, 24 go through the server that the client prefers, and 12 call any
  server through gRPC. They name nodes of writes that are in flight, just acknowledged, refused or in doubt. Each write creates a node
  of its own, which shows whether it was applied. Four more clients read only written nodes through caches, while those rows are rewritten.
- **Two large graphs,** on 16 and 32 partitions, are read in batches of 27 to 80 MB. That is many times what a client asks for at once.
- **Three churned clusters** have thousands of rows rewritten each second: some all the time, most every ten seconds, and some never.
  Clients read them at the newest epoch, at epochs of every age up to the retention time, and at pins.
- **Two more** lose a server again and again, mostly the leader. There, and in two of the churned ones, a writer tells other processes of each node
  that it creates. They ask for it about a millisecond after the acknowledgement.

The faults were:

- **Processes:** kill, SIGTERM, long and short pauses, rolling restarts, the restart of all, and two replicas killed, paused or cut off.
- **Disks:** wipe, rollback by a copy and in place, bit flips and truncation while stopped and while running, a full disk,
  and every fsync failing at two replicas. Also floods of writes until a fold, a kill in a fold, and kills while a replica is copied.
- **Memory** that seems to run out and return, so that [settled rows](settling.md) are let go and copied again.
- **The network,** with packets dropped between namespaces: both ways, one way, from servers or clients alone, flapping,
  the leader in a minority, no catalog, and storms.
- **Traps:** a partition's, the catalog's, and the replacement of the only two holders of a write.
- **The roster:** replacement by timer and by command, drain, join and removal.
- **Clients:** users of the shared cache and same-host readers, frozen and killed. Some are frozen for 7 s in a long read, while its rows are rewritten.

Many of those that hit one server hit the catalog's leader, which is also the server that small writes prefer.

The checker applies the acknowledged writes to its model in the order of their positions, and computes every answer again.
The second audit added four rules. An edge's ends exist at its place in the order. A write finds every node that was acknowledged
before it began. A refused write's node does not exist at the end. With one faulty server, no single write waits over 3 s.

The third added two. A read finds a node that was acknowledged to another client. With one faulty server, no write is refused as `Unavailable`.
It also applied the limits for one faulty server to calls between faults, and to those that outlast one. Those had not been judged.

Each full run also corrupts a true record in 20 ways, such as a wrong row, another draw, a write applied twice and a false lag.
The checker noticed all of them.

### The promises

The counts are those of the first audit, and of the second at `142d9cf` and `aacd37e`. The second's other runs checked over 210,000 more
answers and 106,000 more writes. Those of the third are of its last full run, at `9eafccc`. Its other runs checked over 450,000 more answers.

| promise | how it was checked | first | second | third | verdict |
| --- | --- | --- | --- | --- | --- |
| 1. Durable | The whole graph is read at the end. No write is acknowledged while two of its replicas are gone or cannot sync, or with no catalog | 26,100 writes | 76,283 writes | 54,461 writes | kept |
| 2. One epoch | Every answer against the model. Rows that a client holds are looked at again later. No write joins an epoch that was already read | 112,732 answers; 22 million rows from caches | 169,197 answers, 1,361 over 20 MB; 54 million rows from caches, at least 14 million of written nodes; 28,544 hedges | 135,577 answers, 627 over 20 MB; 30 million rows from caches; 18,569 hedges | kept |
| 3. Forward only | Each client's epochs and acks, across threads and in loaders; `min_epoch` | all answers | all answers | all answers | kept, since finding 2 |
| 3. Fresh | No write acknowledged longer ago than `lag` is missing; `LagWarning`, `max_lag` | 1,378 with a lag over 5 s | 936 such | 423 such | kept |
| 4. Uniform, replayable | Every batch is the documented draw. Chi-square for subsets, and for independence of nodes and of seeds, on 24,000 draws a run | 6,971 answers at old epochs | 11,634 such | 23,064 such, 6,774 at pins | kept |
| 5. Whole or an error | With two replicas gone, no answer touches their partition, errors name it, and other calls go on. Every error is documented and true | 142 refusals, 31 other answers, 25 other writes | 203, 49 and 71 | 110, 29 and 23 | kept, since finding 5 |
| 6. Atomic, ordered | Positions against epochs and real time. A key has one ack, also when sent twice at once, from another client or after a restart. Refused writes never appear | 3,550 repeated acks, 1,748 writes in doubt, 1,447 refused, 1,298 altered | 5,804, 6,204, 20,298 and 3,276; 13,429 writes to nodes under 0.1 s old | 2,948, 4,219, 12,002 and 1,707 | kept |
| 7. Layout never shows | One model, which knows no layout, judges every cluster and every kind of client | all answers | all answers | all answers | kept |
| 8. No amnesia | Promises 1 to 3 after old, empty and damaged disks; the traps | 26 traps | 24 traps | 11 traps | kept, since finding 1 |

| the documents also promise | verdict at `9eafccc` |
| --- | --- |
| With one faulty server no read fails, `lag` stays under 5 s, and no writer waits over 3 s | kept |
| When the leader fails, writes wait one or two seconds | kept, since finding 6: at most 1.5 s when it is killed, paused or cut off, 1.9 s when it flaps, and 0.3 s after SIGTERM |
| A read finds a node that another client has just created | kept, since finding 7 |
| Rewritten rows are exact at old and pinned epochs, through settling, folds, copies and restarts | kept |
| A call ends within half a second of its deadline | kept |
| With no catalog, reads go on | kept |
| Service resumes when one of two replicas returns. The cluster heals within a minute, and no server exits or panics | kept |
| A dead server is replaced; drain, join and removal work while serving | kept |
| An epoch lasts for the retention time, and a pinned one through folds and restarts; others expire | kept |
| Any server takes a gRPC write, and its `Failure` says truly whether anything was written | kept |
| A batch's fields and order; directed, merged and float16 graphs; NaNs come back | kept |
| Bad input and requests over a limit raise the documented error and write nothing | kept |
| Ctrl-C, threads, `fork` and pickling; arrays may be kept and changed | kept |
| A loader's ranks share the seeds, and it resumes exactly | kept |
| An export has each row and edge once; ingest writes each record once though it is killed | kept |
| A missing or wrong token, or one without the right, is `Unauthorized` | kept |

The last five rows come from about 250 probes a run, on a quiet cluster.

Around a fault, a write that names a missing node may raise `WriteInDoubt`, not `UnknownNode`. That is allowed, since another copy of it
may still be on its way. Sent again, it is refused or acknowledged.

### Not checked

- Any change to the code after `9eafccc`.
- Memory that is really short, and the limits of control groups. The audit only shows the servers a false `/proc/meminfo`.
- Which replica answered. Reads are spread over them, but no client can ask for each replica's copy of each row.
- That a copy yields to reads, copies of more than tens of megabytes, and clusters of more than six servers.
- Power loss. An acknowledgement depends on fsync's success, but not every byte was shown to be synced.
- Clock jumps, delay and random loss of packets, and separate machines.
- That a key lasts an hour; bounds on memory; overload; graphs beyond 80,000 nodes, or more than about 200 writes a second.
- The limits on a batch's nodes, edges and bytes, and on partitions.
- bfloat16, `shoal.torch`, bookmarks other than through ingest, and the alerts.
- Clusters of one or two servers, and the combinations that [faults.md](../docs/faults.md) says lose data.

## The number of workers for the Python tests

`make test-python` once ran a worker for each core, and at most 8. It now runs one for every two cores, and at most 16. That came with no bug. An independent review found the tests as strict as before: none was
dropped, no limit, load or seed changed, and ports and folders do not depend on the number. The machine is busier than before if it has more than 16 cores, and less busy if it has fewer than 15. No test relies on that load.
