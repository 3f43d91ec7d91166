# Batches as of a time

**The problem.** A batch about an old payment held everything that had happened since, so a model learned from the future. **The decision.** An edge's time is when Shoal knew it. The catalog
keeps one clock for each graph, and whatever is late gets the clock as its time. Each seed has its own subgraph, and the owners say which version of each row it needs.
**The result.** The same nodes, edges and attributes as PyG's temporal sampler, at 2.3 to 2.6 times its batches a second. That was 46 to 60% of the plain job's nodes a second, and is 56 to 63% with [the staged kernels](read-kernels.md), against
the 60% that we wanted. `git show f4dec0a:benchmarks/time/README.md` has the runs, and [docs/time.md](../docs/time.md) the rules.

Later decisions changed some of this. What this page calls a late edge's time is now its `known_at`: see [late-edges](late-edges.md), [feeds](feeds.md) and [wrong-times](wrong-times.md).

## Where a late edge gets its time

A write's parts are stored before it commits, so the gateway cannot know the clock. The parts keep the writer's own times. The catalog records the clock before each write, and each
replica raises the times to it and then sorts the part. The order matters: sorting first would order late edges by times that they no longer have.

An epoch that moves the clock counts as a change to every partition, because it moves every window. Otherwise a quiet partition could skip an epoch that was then cut from the log, and
never learn that epoch's horizon. The other way was to keep every readable epoch's clock in the catalog, which grows with the retention time.

The limits `--max-late` and `--max-jump` are judged by the catalog, after it has looked up the key, so a write that is sent again always gets its first answer. A write that is too far ahead
now may be allowed a moment later. So if one copy of a timed write is unanswered, the client reports another copy's refusal as `WriteInDoubt`.

**A row without a time.** Giving it the clock is the obvious default, and it leaks: a row that was computed from the payments in its own write would be visible before them. It gets the
time of the write's last edge instead. A new node's first row cannot be later than its edges, so that one gets the time of the node's first edge.

## Fetching each row once

A popular merchant is in hundreds of a batch's subgraphs, at different times, and only its owner knows which of those times share a version. We considered three ways, and built only the last.

| way | why, or why not |
| --- | --- |
| Fetch each node once for each step | It needs no extra round, but a row that never changes would cross the network up to 15 times, and with a step of 1 once for every subgraph. |
| The server leaves out a row that equals the one before | Chunks would no longer have a fixed size, which taking over a half-finished piece relies on. The cache would need ranges. |
| First ask where each version starts | It costs one more round, and 19 bytes a node. The node and that start then name the row for ever. |

That name is also the key of a second, simpler cache, which needs no news of changes. It is used only for versions that start before the clock, since a write can still replace one that starts at it. One trap:
a node's first row and its second can have the same time, and a labelled edge at that time must get the first. Such rows get a name of their own, and are never cached.

A server on the trainer's host skips all this and writes every row in place. Over sockets on M, a timed batch is 119 MB for 421,000 nodes, and a plain one 80 MB for 360,000. The cache serves 9% of timed
rows and 18% of plain ones, because the hottest nodes have a new version every day.

## Labelling

The nodes that one subgraph gains in a hop are next to each other, so each subgraph is labelled by itself with a small table. In a profile that step is about 2% of the CPU.

## Where the time goes

We guessed that the client would be the limit, with its subgraphs and edge data. It was the servers. In the first profile, finding each row's version took 27% of all CPU and the draws 29%, nearly all of it
waiting for memory. Searching only the times, in three prefetched passes over 64 nodes, cut the row search from 1.4 to 0.6 times the cost of the list searches. What remains is that a drawn edge touches three cache
lines where a plain one touches one, and that each list needs two searches. Keeping an entry's neighbor, time and attributes in one line is the next thing to try.

## Times that changed without a word

In an independent audit, one label was imported with the day on which it would be known. That took the clock a week ahead, and 67,000 live payments then got that time.
Each acknowledgement had the clock, but nothing drew attention to it. Now `ack.late` counts, and Python and the importer warn.

The count needs nothing new in the catalog. A key that is sent again must come with the same times, and gets its first clock, so counting again gives the same number.
Rows that were given no time are not counted.

Any two writers overtake each other, so a warning for every late time would be switched off. A minute counts as jitter. Plain integers were the hard case, since the audit's week
could be 7 or 604,800,000. These options were reasoned about, and not measured:

| jitter, for plain integers | why, or why not |
| --- | --- |
| One tick | Writers that use Unix milliseconds would be warned all the time. |
| A share of the window | Most graphs have none. |
| As far as the clock has moved in the last minute | A new client does not know that. |
| **The same share of the clock as a minute is of Unix time, and at least one tick** | It is about a minute in seconds, milliseconds or nanoseconds, and one tick for days or steps. A wrong guess costs only a warning too many or too few. |

## Checking

The oracle for timed graphs was written from the rules alone, and works out the clock for itself. With a window, `shoal bench` checks a run in stretches of epochs and forgets what has expired, so a long run fits in memory. The checker
also compares each edge's time with its seed's directly, without the oracle. The three planted leaks were each caught within three seconds.

## Left alone

- `shoal bench` has no `--drop-idle`, and `shoal check` does not drop nodes, since their loads would name nodes that have gone. The Python tests cover it.
- An export and import keeps every row and edge as of every time, but orders written ties as an import does.
- The limits and the window cannot be changed after the import.
