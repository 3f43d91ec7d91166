# What feeds cost the trainers

**The problem.** U8 with feeds made 0.61 of U8's batches, whether one feed lagged or all were level. A profile showed two causes.

**The decision.** A read looks at what waits for the clock only for the nodes that can see any of it. And the small writes of feeds set out together, so that they share an epoch.

**The result.** The first took the ratio to about 0.72. With the second, the servers' runtimes take 1.37 cores with feeds, where they took 1.93, and 1.26 without feeds (one run each of a small U8 on six crowded cores).
The median write took 95 ms there, against 65 before and 72 without feeds. **The ratio has not been measured since.** By those cores it would be between 0.85 and 0.9.

## Reads

Whether a read looked in the [waitlists](waiting.md) was decided for a whole call. It did if any of its 4,096 times was after the clock, or if the creation of any node of the type was waiting. With feeds both nearly always hold.
So every row was looked up in three levels of the index, each chunk of 212 rows began its prefetching anew, and every list was searched in its stripe although it was all sealed. A hub's rows were the worst, since hundreds of its versions wait.

A read as of a time can get a waiting row in only two cases: its step begins after the clock, or the node is not yet created. A compare with the next step, and one with the lowest slot whose creation waits, rule out nearly all.
The rows that are not in the store are then put among those that were found, which replaced two ways of passing them on with one. A list looks only if its own time is after the clock.
That took the ratio to 0.70 and 0.75.

## Writes

The rest was in the servers' runtimes: **3.3 cores with feeds, and 1.0 without,** for the same records. A feed has one call in flight, so its client marks its writes [urgent](small-writes.md).
Each of the 100 writes a second then had its own rounds, its own entry in Raft and its own epoch, which 24 replicas applied. Without feeds, six share all that. The profile had no peak: applying took a quarter, and HTTP/2, Raft and wake-ups most of the rest.

| option | why, or why not |
| --- | --- |
| Make an epoch cheaper. | The largest items that could go, such as copies of the schema, add up to 6%. |
| Have the benchmark's feeds ask for low priority. | No user's consumer would. |
| Never take a feed's writes as urgent. | A consumer whose calls have a fixed size would fall from 100 calls a second to 12, and might never catch up. |
| Let the client find out whether its calls grow when it waits. | A feed that keeps up and one that is at its limit look alike, unless the client experiments on its caller. |
| **Feeds that overlap wait for each other.** | They leave once all have come, or after twice the usual time of a write. |

Only the last was built (`gateway/together.rs`). The clock needs all feeds anyway, so it loses little by this.
**The price** is that a feed which catches up in small calls, while the others keep their pace, gets as few as half its calls. A write may wait up to 60 ms longer. Writes over 256 KiB, those of another priority and clusters of over 24 servers were as before. [Larger clusters followed](cheap-epochs.md).

## Live batches beside a feed that lags

These kept 77% of their rate, and **that has not been improved.** There the graph has 500,000 nodes and 600,000 edges wait, so nearly every list has waiting entries in up to three levels, and a draw costs twice as much.
A table of the last runs in place of a walk through their tree gained at most 5% of that draw (`cargo bench -p shoal-graph --bench lagging`: behind over level was 1.87 and 1.97, and is 1.84 and 1.77).
To come near 90% the waiting entries would have to lie with their lists. We did not try, because the share of lists that have any falls with the size of the graph.

We later had each look-up read at least six pointers of a level, so that its loop's length could be predicted. Behind over level was 1.6 and 2.0 without that, and 2.1 and 2.2 with it, on a crowded machine. It was not kept.
By a profile of lines, the largest item is the cache miss in each of the three levels' buckets, and it is only about a fifth of the extra time.
