# Simulating reads, and choosing their policy

**The problem.** The choice of replica and the rules for hedging had some 28 constants, each tuned on a few real runs. Nobody could try
1,000 servers, or a thousand orders of faults.

**The decision.** `tools/simulator` runs [the client's scheduler](scheduler.md) against modelled servers and links, from a seed. A judge
that shares no code with the scheduler checks each read against what the servers said. Other policies and planted bugs are edits to a copy
of the source, so the product has no switches for them.

**The result.** It predicted the batches a second of two real runs within 14% and 1%, and it catches eleven planted bugs of eleven. It found one
real bug, and one in a policy that we were about to ship. [benchmarks/faults](../benchmarks/faults#simulated-reads) has the figures.

## The model

A server has cores and a link, and answers in slices of 220 KiB, at most two of them unread. A trainer's batches share its cores. The costs are
from a probe of our test machines that does not use Shoal, and were not fitted to any run. It leaves out writes, TCP under loss, caches and
servers on the trainer's host. So it cannot judge the window, whose purpose is to protect writes, nor anything about one host.

## What it found

**One replica that was behind could make every read start again.** A round that had run for 600 ms settled for an older epoch as soon as
any replica refused it as too new, even with the other two well. At full load every round of rows is that long. With 64 servers and a fault a
second, 199 reads failed in 4 seeds. A read now settles only if the other replicas make no majority, and 23 failed in 8 seeds.

Those 23 remained until [later](slowest-trainer.md#reads-that-fail-at-full-load). They had to start again because their majority needed a server that had just returned. When a batch takes 2 s of its 5,
twice that can be too long. Starting again as soon as such a server is heard was reasoned about, and would help only reads that have not yet
begun on their rows.

**Gathering rows on few servers fails a cold start.** See the first row of the second table.

**The simulator's own gap.** At first it missed the planted bug that lets a read go below an epoch that it has seen. Its trainers never
wrote, and no loader moved an epoch. Both now do.

## Policies

Each figure is the mean of two seeds, so a difference of a few percent means nothing. "Use" is the share of the servers' links that carried
useful bytes; on the small machines the cores allow about 0.77. The runs were made as the scheduler changed, and each is beside the version of
its moment (`git show f4dec0a:benchmarks/read-path/simulated/policies-1.jsonl`, and 2 and 3). `python tools/simulator/variants.py policies` repeats them on the present one,
and [policies.jsonl](../benchmarks/faults/simulated/policies.jsonl) has the first eleven of those.

| removed | with it | without |
| --- | --- | --- |
| random noise in each replica's cost | use 0.671 | 0.671 |
| a budget of hedges, and a longer delay when it is spent | never spent in any scenario, overload included | the same; the delay may now grow to 1 s |
| forgiving a failure only after four good calls | use 0.754; p99 with pauses 168 ms | 0.753; 165 ms |
| counting any slowness against a server; now only beyond twice the usual | use 0.70; busiest 1.07; 4.0 hedges a batch | 0.75; 1.02; 1.9 |

| kept | with it | without |
| --- | --- | --- |
| gathering only *small* pieces | cold start: no failure, worst 3.7 s | with rows gathered too: 54 reads fail, though 6% more batches later |
| planning as a set cover | 659 calls a batch on 256 servers | 859 |
| a server's count of calls under way | use 0.67; busiest 1.08 | 0.61; 1.11 |
| a server's pace | p99 with a slow server 213 ms | 316 ms |
| hedging calls that crawl | 9 failures under overload | 108 |
| a delay that adapts | p99 with pauses 167 ms; 9 failures under overload | at a fixed 100 ms: 266 ms; 610 |
| avoiding a silent server for longer than it cost | p99 with a server cut off 175 ms | 205 ms |
| moving large pieces along to even out a round | p99 at half load 144 ms | 160 ms |
| preferring servers not yet heard from, for small pieces | 8.7 calls for a small read | 9.3 |
| doubling the pause before a retry | 8.7 calls for a small read | 9.3 |

One of these is in doubt. With the present planner, ignoring the count of calls under way is *better* on equal machines (use 0.76 against 0.70, and
0.99 against 0.92 where links are the limit), and worse under faults (0.66 against 0.70). Stale counts probably make clients move in a herd. Counting
only a queue that is far above the mean is the next thing to try.

Three stay without such a figure. The window is better removed here (use 0.77 against 0.70), but [real runs](stragglers.md#a-window) showed
what it does for the round trip. Settling for an older epoch is the only way to read when a majority is behind. Asking any server for a newer
map is the only way out when all three replicas have moved, which the simulated faults hardly ever cause.

## What we got wrong

We first let pieces of any size gather, and made a server dearer once a read had heard from it. In a steady state that was the best policy we had.
In a cold start, 447 reads of 1,692 failed, and the busiest server sent twice the mean. Every trainer had used the same few servers for its hops,
so every trainer took its rows from the same others. We saw it only after giving the cold scenario empty caches.
