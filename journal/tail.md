# The tail on full hosts: choose replicas late, relieve ranks at once

**The problem.** On 64 machines of four cores, each with a server and three trainers, a barrier left 65% of the free-running rate. The slowest trainer took 7.5 s for a batch that took 90% of them 4.2.
`balance=True` needed ten steps to settle, and the busiest server sent 1.7 times the mean. The constants of [the earlier work](slowest-trainer.md) had been chosen for batches of 0.2 s, and [turns](turns.md#one-giver) had never met 400 batches of 4 s.

**The decision.** A large round chooses each replica shortly before it calls it. Hosts are spared less steeply, by news that is kept for longer. A slow rank is relieved in full, by the last step that all have completed. A batch may take a third of its timeout before others must queue.

## The model

The simulator's `u8` scenarios have 64 hosts whose server, trainers and tunnel share four cores, at the costs that were measured on the real ones. The hypervisor takes a share that differs between hosts and drifts.
One host is very slow, or four in `rough`. The giver's limit, the trainers' pacing and the balancer are the product's own code. With the old policies it gives 93 batches a second, where the real machines gave 82, and a barrier leaves 70%, where it left 65%.
A very slow host had to lose 70% of its time for that, and not the 57% that was measured. With 57%, every trainer was slow with a barrier, and the real median was not.

Each cell is the mean of seeds 0 and 1, from the 15th to the 45th second, before and after. One seed's barrier can differ from another's by a tenth.

| batches/s | at their own pace | with a barrier | balanced | balanced over own pace |
| --- | --- | --- | --- | --- |
| one very slow host | 92.8, 93.0 | 64.5, 67.1 | 88.5, 89.6 | 95%, 96% |
| four, and more stolen from all | 84.7, 85.3 | 50.4, 52.0 | 58.5, **74.0** | 69%, **87%** |

Without balance, nothing helps against such a host. Its server already sends under a fifth of the mean, and its trainers are bound by their own cores.

## Why some servers are busy and others idle

**Over a run, it is on purpose.** With equal hosts the busiest server sends 1.04 times the mean. With unequal ones it sends 1.3 to 1.5, because fast hosts carry what slow ones are spared. Readers would not level that, since any host that takes it on must be a fast one.

**From second to second, it was a herd.** A trace showed three or four servers with 60 to 170 calls each, while the median had 5 to 15, and the crowd moved every two seconds. A round planned its 64 calls at its start, and sent them six at a time for three seconds.
All trainers had heard the same news, so their windows filled with calls to the same servers. Now the calls that wait are planned again as replies come, and none commits more than one server's share (`scheduler/src/round/backlog.rs`).

These runs have a barrier, no turns, and a slow host that loses 57%, so that it is not the limit. Each row adds to the one above.

| | batches/s | hedges a batch | the slow server's bytes, over the mean |
| --- | --- | --- | --- |
| as it was | 68.6 | 3.7 | 0.18 |
| late choice, and one share for a call | 76.3 | 0.4 | 0.20 |
| a host's pace is kept for eight batches, and not for 5 s | 76.0 | 0.4 | 0.13 |
| the square of the pace, and not its fourth power | 84.6 | 0.4 | 0.08 |
| a server's last count of calls, and not an average | 88.1 | 0.4 | 0.09 |

The late choice then applied to large hops too. For rows alone the fourth row had 84.7, with 27 fewer calls and 1.2 hedges, so that is what was kept. The fourth power made hosts take turns: on equal hosts, no sparing at all gave 90.5, and that power 83.8.

Of the standard scenarios, with one seed each, `production` rose from 459 to 495 batches a second, and its busiest server fell from 1.10 to 1.02. `cold` rose from 88 to 135, and `few-trainers` fell from 63.0 to 61.3. The others moved by −1 to 4%, with up to 12% more calls.
With a server cut off, the p99 at first rose from 162 to 197 ms, because a late plan gave that server its next chance at the end of a round. Late plans now pass over a server that has failed, which gave 163.

| also tried, in earlier series of the same kind | batches/s | beside |
| --- | --- | --- |
| planning again, with calls of any size | 74.3 | 85.4 |
| every server's true count of calls, as probes or gossip could at best bring | 88.1 | 85.4 |
| old counts fading to the mean, with twice the weight | 83.8 | 85.4 |
| the cheapest server first | 74.0 | 85.4 |
| a price from the server's own time for each byte, in place of its trainers' pace, and no late choice | 74.9 | 64.6 |
| ignoring the counts, or a window of 15 calls, and no late choice | 62.7, 73.9 | 64.6 |
| hedging a crawling call by the time that it has left | 89.2 | 88.1 |

Commit `61b964d8`, on the branch `tail-switches`, has most of these behind variables of the environment. **A wrong guess:** the first series showed collapses to a third of the rate, which we took for the herd. The simulator kept epochs for only 6 s, so slow batches started again.

## Balance

| four very slow hosts, with the new choice of replicas | batches/s |
| --- | --- |
| as it was: four steps from a report to its effect | 60.3 |
| two steps | 71.3 |
| and a weight that falls at once, and rises slowly | 79.5 |
| the same without the median, so that one slow step counts | 79.3 |

These runs had the late choice for hops too, and half of the first step's evidence. Reacting to one slow step gains nothing, so a pause still moves no seed.
Taking the first step at its word dealt sizes from 470 to 1,536 for no reason, since batches begin as they get their turns. So a first report counts only as far as it stands out from that step's own spread. On equal hosts, 0.2% of the seeds move.
The third slowest of nine reports, in place of the median of five, gained 2% in eight seeds on 16 hosts, and a tolerance of 0.05 nothing more. Neither was kept.

A loader asks for a batch `prefetch` steps ahead, so its reports take `prefetch + 1` steps to have effect, and the benchmark's two. To get there a rank must call the store as it asks. In steps of under 0.25 s it still does so a step earlier, in the background.

## Turns

**The turns did throttle that healthy job.** Its batches took a little more than a fifth of their timeout, which counted as slow. It had 120 of its 400 turns after 3 s, and each batch then queued for 0.45 to 0.8 s. The model's hosts were full anyway, so its rate did not fall.
Real ones were 17% idle with all 400 in flight. No batch was refused, and the budget for hedges earns about 20 a batch, where such a batch needs under four.

| before, after | batches/s | mean time in the queue, s |
| --- | --- | --- |
| the healthy job | 92.8, 93.0 | 0.45, 0.00 |
| the same with a timeout of 5 s, which is an overload | 76.7, 88.9 | 4.1, 2.8 |
| the first 15 s after all servers had stood still for longer than the timeout | 52.4, 68.4 | 5.8, 3.3 |

A quick batch now adds up to three turns, which raised the first 15 s of a job from 73.8 to 77.2 by itself. After a stall, every process was a straggler, and that queue began with one turn, whose batch had been caught by the stall too.
It now begins as a job does. With one turn, the last row has 47.4. **That costs something:** in the second row the very slow host cannot meet its timeout, and 51 of its reads failed, where 21 had. And such a stall still takes more than five seconds to recover from.

## On real processes

[slow-host.sh](../benchmarks/slowest-trainer/slow-host.sh) gives each of 16 network namespaces a server, two trainers and 22% of a core, and one of them 9%. Each phase has 30 s, and the balanced one includes its settling. The machine was busy with other work.

| batches/s | at their own pace | with a barrier | balanced | balanced over own pace | the slow ranks' mean seeds |
| --- | --- | --- | --- | --- | --- |
| b692cd44 | 13.5 | 7.0 | 8.5 | 63% | 981 |
| now | 15.5 | 8.5 | 12.8 | 83% | 618 |

These are single runs. A random 20 batches of each were right, and no read failed. The second has no number, since its writes were 4.4 s behind after the first phase.
With 6% for the slow host, and the balanced phase first, both builds spent that phase on the host's first two batches.

## On 64 machines

**The question.** The model's hosts are full, and lose time smoothly. Real ones are partly idle, and lose it in slices. So with all of L, on the same 64 machines and in turns with e7b97da6: how many more batches does this release make, and does `balance=True` keep 85% of them at a barrier?
One machine cannot show either, since a round's wait for the slowest of 64 hosts is what is in doubt. [turns.sh](../benchmarks/full-size/turns.sh) has the steps.

**The result.** `a73e5e3e` makes **1.25 times** the batches of e7b97da6: 83.8 against 66.8 in the median turn, and from 1.19 to 1.30 for any two turns. **Balanced, it keeps 90%, 96% and 89%** of that, where e7b97da6 kept 57%, 87% and 86% of its lower rate.
Both targets are met, the first only just. **No batch of these runs has been checked,** so none has a number. [u8/turns](../benchmarks/full-size/u8/turns) has the reports.

The graph had `--seed 9327`, both builds had LTO, and the new one ran at level 3 on a copy of the same import. The order was old, new, new, old, old, new. Each turn began with cold servers, and each phase has 45 s.
The run's first phase followed 30 s of warm-up, and so did the balanced one, which was a run of its own. The feeds kept up, except in the third turn of e7b97da6, where they were 1.1 s behind. All of it took 31 minutes, or 138 core-hours.
*Sending* is the kernel and the tunnel, and the *limit* is the rate with no idle core at the same cost.

| phase | build, turn | batches/s | limit | typical batch and slowest 1%, s | trainers' means: half, 90%, last, s | computing, sending, on disk, stolen, idle (%) | the last trainer's machine: stolen (%), and bytes sent over the mean | busiest server over the mean | CPU ms a batch: servers, trainers | typical write, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| own pace | e7b97da6, 1 | 70.0 | 82 | 5.6, 7.5 | 5.7, 6.1, 8.5 | 28, 47, 0, 10, 15 | 54, 0.05 | 1.66 | 930, 493 | 0.61 |
| own pace | e7b97da6, 2 | 66.8 | 78 | 5.8, 8.3 | 5.9, 6.5, 9.7 | 28, 47, 0, 11, 14 | 52, 0.05 | 1.49 | 998, 498 | 0.64 |
| own pace | e7b97da6, 3 | 66.6 | 78 | 5.8, 9.5 | 5.9, 6.7, 8.8 | 28, 47, 0, 11, 14 | 46, 0.06 | 1.58 | 989, 514 | 0.69 |
| own pace | now, 1 | 86.5 | 101 | 4.5, 7.1 | 4.6, 5.0, 8.7 | 29, 46, 0, 11, 14 | 60, 0.09 | 1.62 | 790, 379 | 0.65 |
| own pace | now, 2 | 83.3 | 97 | 4.6, 6.8 | 4.7, 5.3, 7.9 | 30, 45, 0, 11, 14 | 45, 0.11 | 1.45 | 834, 394 | 0.63 |
| own pace | now, 3 | 83.8 | 97 | 4.6, 6.7 | 4.7, 5.0, 7.7 | 30, 45, 0, 11, 14 | 47, 0.15 | 1.72 | 828, 395 | 0.59 |
| barrier | e7b97da6, 1 | 48.8 | 77 | 3.0, 7.6 | 3.5, 3.9, 8.0 | 21, 37, 0, 6, 36 | 52, 0.11 | 1.64 | 1085, 502 | 0.43 |
| barrier | e7b97da6, 2 | 39.8 | 71 | 4.1, 9.5 | 4.2, 4.9, 10.3 | 18, 31, 0, 6, 44 | 53, 0.09 | 1.71 | 1199, 530 | 0.34 |
| barrier | e7b97da6, 3 | 35.1 | 63 | 3.8, 9.4 | 4.3, 5.0, 12.7 | 18, 29, 0, 8, 44 | 64, 0.16 | 1.80 | 1406, 543 | 0.41 |
| barrier | now, 1 | 52.8 | 95 | 2.5, 7.5 | 2.8, 3.3, 7.7 | 19, 30, 0, 6, 44 | 50, 0.20 | 1.65 | 901, 366 | 0.43 |
| barrier | now, 2 | 50.7 | 89 | 2.5, 7.3 | 2.9, 3.4, 7.9 | 20, 31, 0, 6, 43 | 52, 0.11 | 1.51 | 977, 390 | 0.41 |
| barrier | now, 3 | 57.6 | 95 | 2.5, 6.6 | 2.9, 3.2, 6.8 | 22, 32, 0, 6, 39 | 45, 0.14 | 1.55 | 937, 364 | 0.36 |
| balanced | e7b97da6, 1 | 40.1 | 69 | 3.2, 6.2 | 3.3, 3.6, 8.5 | 19, 32, 1, 6, 42 | 65, 0.06 | 1.72 | 1284, 551 | 0.41 |
| balanced | e7b97da6, 2 | 57.8 | 76 | 4.3, 6.8 | 4.5, 5.2, 6.0 | 25, 43, 0, 8, 24 | 46, 0.07 | 1.76 | 1070, 505 | 0.47 |
| balanced | e7b97da6, 3 | 57.6 | 78 | 4.0, 6.1 | 4.0, 4.3, 5.0 | 25, 41, 0, 8, 26 | 44, 0.09 | 1.66 | 1059, 484 | 0.48 |
| balanced | now, 1 | 77.6 | 92 | 3.7, 4.9 | 3.6, 4.0, 4.3 | 29, 45, 0, 10, 16 | 11, 0.68 | 1.56 | 911, 406 | 0.62 |
| balanced | now, 2 | 80.2 | 97 | 3.4, 4.8 | 3.3, 3.7, 3.9 | 29, 44, 0, 9, 17 | 10, 0.50 | 1.59 | 862, 388 | 0.59 |
| balanced | now, 3 | 74.8 | 92 | 3.5, 5.1 | 3.5, 3.9, 4.1 | 29, 43, 0, 10, 19 | 9, 0.65 | 1.65 | 904, 410 | 0.55 |

- **The machines are as busy as before, and each batch is smaller.** It has 192 MB where it had 242, and 17% of its rows come from a cache, where 8% did. Sending still takes 45% of the cores, and they are 14% idle in both builds.
  So the gain at the trainers' own pace is that of fewer bytes and less CPU. Hedges fell from about 2.2 a batch to 0.8, but the late choice of replicas shows no gain in the idle share. These runs do not measure any change by itself.
- **Without balance, a barrier still leaves 61% to 69%.** The last trainer's machine loses about half of its time to the hypervisor, and sends a fifth of the mean or less. Nothing more can be moved off it but seeds.
- **With balance, the slow machines are no longer last.** Their ranks kept 420 to 550 seeds at the least, where they kept 670 to 700. The last trainers are then on the machines that have four, and take 3.9 to 4.3 s against a median of 3.3 to 3.6.
- **The busiest server still sends 1.5 to 1.7 times the mean,** where the model has 1.3 to 1.4. The partitions' expected reads are within 4% of each other, so that is not their size. Which machine it was is not in the reports.
- **The cold start got worse.** 9, 6 and 8 of a job's first 400 batches ran out of their 20 s, where 1, 1 and 0 had. All were on the slowest machines, and no later read failed. The median first batch took 11 to 12 s, where it took 7.5.
  The likely cause is the queue for turns, which begins with 16, and whose time counts against these trainers' timeout but not against a loader's. It was not traced, and no loader was run at this size.
