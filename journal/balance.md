# Balance: fewer seeds for slow ranks

**The problem.** Ranks wait for each other after every batch. With 96 trainers on 32 separate machines, that left 47% and 60% of the rate that they made at their own pace, because of three slow hosts.

**The decision.** With `balance=True`, each step keeps its seeds, but slow ranks leave some of theirs to the others. The sizes follow how long each rank's batches take to fetch.

**The result.** In a simulation, slow hosts cost almost nothing more than the barrier itself: 75% against 77% with equal hosts, and 44% without balance. Over capped links on one busy machine, 54% became 64% and 74%. The target of 80% was not reached there.

Later runs on separate machines led to [a tolerance](slowest-trainer.md#balance-moved-seeds-for-no-reason), and to [a quicker policy](tail.md#balance), which the figures here do not include.

## Which seeds move

- *Each rank reads its own share at its own speed, and takes from the others' when it runs out.* Seeds would stay longer on their own host. But a checkpoint would need a position for each rank, a slow host's partition would pile up at the end of the pass, and the steps would depend on timing.
- *Seeds move only within a step.* This is what we do. A step has the same seeds as without balance, so the gradient is the same, and so is the checkpoint. A test compares every step's gradient with that of equal batches, to 1e-12.

Spare seeds go first to ranks whose hosts hold a replica of their partition. What that saves has not been measured by itself. In all, balancing added 0.5 MB to a batch of 13.

## The policy

All were tried in `crates/balance/examples/policies.rs`: 32 hosts with three ranks each, two batches in flight, and four steps from a report to its effect.

- **Waits** takes seeds from the ranks that waited for their batch.
- **Latest** deals by each rank's latest seeds per second, as LB-BSP does (Chen and others, SoCC 2018). **Average** smooths that.
- **Busy** counts only the time since the rank's previous batch arrived.
- **Balancer** is ours. It takes the median of the last `2 * prefetch + 1` suggestions, and counts a rank's training time if that is longer than its fetching.

| % of the rate without a barrier | Even | Waits | Latest | Average | Busy | Balancer |
| --- | --- | --- | --- | --- | --- | --- |
| three slow hosts | 44 | 74 | 72 | 75 | 75 | 75 |
| the same, twice the noise | 44 | 68 | 64 | 68 | 69 | 69 |
| the same, with pauses | 41 | 65 | 63 | 65 | 66 | 67 |
| the same, with slow hops | 44 | 67 | 66 | 68 | 68 | 68 |
| equal hosts | 77 | 74 | 72 | 75 | 76 | 76 |
| a quarter at 40% | 41 | 75 | 73 | 76 | 75 | 75 |
| another slow host every 10 s | 40 | 64 | 65 | 61 | 64 | 62 |
| every host changes by up to 25% every second | 66 | 62 | 59 | 63 | 63 | 63 |
| three slow hosts, 300 ms to train | 75 | 95 | 68 | 80 | 81 | 95 |
| three slow hosts, 600 ms to train | 100 | 96 | 68 | 78 | 80 | 100 |

When fetching is all that matters, the policies differ little. We had expected waits to be a poor signal, and here they are nearly as good as any. The difference is in the last two rows.
If training is what takes the time, dealing by fetch time alone *costs* a fifth to a third, because the fast ranks' larger batches take longer to train on. Waits avoids most of that, but reacts to any single pause. The median ignores a pause, and pays with two more steps before a real change is followed.

A rank cannot tell its training time from its wait at the barrier. But the last rank to arrive does not wait, so the least time for each seed among all ranks is the true one.

No policy helps against changes that are over before the deal can follow them, and all lose a few points there.

| the constants, in the same simulation | three slow hosts | another slow host every 10 s | 300 ms to train |
| --- | --- | --- | --- |
| the square root of each correction, for fear of oscillation; no margin for fetching | 76 | 51 | 87 |
| the power 0.75, and a margin of 1.5 | 76 | 58 | 97 |
| the whole correction; small changes followed by 0.1 a step; a margin of 2 | 76 | 61 | 98 |
| the whole correction; 0.3 a step; a margin of 1.5 (chosen) | 75 | 62 | 95 |

The fear was wrong, since a batch's time grows less than its size. Following by 0.1 looked as good in the simulation, but over real links the slow hosts' batches still took 1.29 s against 1.07, on average over 30 s. With 0.3 it was 1.19 against 1.07, over 45 s.

## What balance cannot do

[The runs over capped links](../benchmarks/slowest-trainer/balance) show two limits.

- **The barrier costs a fifth even on equal hosts,** with two batches in flight: 39.0 against 48.4 batches/s, and 77% in the simulation. Each step waits for the unluckiest of all batches. So 80% is about the most that dealing can reach at that depth. A balanced loader fetches three ahead by default, but the benchmark keeps to two.
- **Servers whose links are full delay every rank alike.** With one zone of three dead, all ranks needed 1.9 to 2.2 s for a batch, and there was nobody to give seeds to.

## How the ranks agree

- *A collective.* It would have to be ordered with the script's own, or need a group of its own, and every rank would wait for the slowest.
- *Each rank computes the sizes from all ranks' reports.* Then one stalled rank stops all, and each reads every other's key in every step.
- *The first proposal wins.* This is what we do. Reports are appended to one key for each step. Each rank proposes sizes from what is there, with a compare-and-set. That is three calls to the store in a step, on a thread, and no rank waits for another. A missing report counts as a slow rank.

The last rank to finish a pass deletes its keys. A pass that is broken off leaves about 5 bytes for each rank and step in the store. This has been run with at most four ranks, over gloo.

`shoal bench` uses the same policy and the same delay, but its conductor carries the reports, and passes on the spare seeds.
