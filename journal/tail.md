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
