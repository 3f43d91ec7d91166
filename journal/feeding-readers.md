# A voter's work for writes must not grow with the cluster

**The problem.** Of a million edges a second, 248 machines took 523,000, with no reads at all. Three voters were 100% busy, and the median machine 22%.

**The decision.** A voter feeds one reader. Large writes meet at gateways as small ones do. Deputies greet the servers for the leader.

**The result.** The million gets through on 248 machines. But from a cold start it first fell behind, so the 20 s that were measured carried 1,106,000 a second, and the p99 of a write was 3.7 s. The median was 0.44 s.

## What grew

| | now |
| --- | --- |
| A write of 430 kB was too large to be sent to a gateway. So such writes went to random servers, each of which called every voter. 128 servers on one machine moved 327 MB a second for 184,000 edges, and a voter made 721 sends a second. | From 64 servers, writes of up to 1 MiB go to gateways. |
| Gateways looked up nodes on the same voters. | They spread that over all three. |
| Each partition had its own tree of readers, so a server fetched from three parents, and a voter fed several children. | Servers with the same partitions feed each other, and a voter feeds one. |
| A reader whose parent was slow turned to a voter, just when that was busiest. | It keeps to a slow parent that answers. |
| Readers synced with every fetch. | They sync once a second. No promise depends on a reader's disk. |
| The leader greeted every server each second. | Above 64 servers, a deputy greets each 32. |

These were measured together, since each run on 248 machines costs five core-hours. On 72 machines, voters went from between 53 and 77% of their core to about 40%. On 248 they used 31 to 46%, in a loan with faster processors than that of the result above.

## A wrong guess

We priced a gateway's work at 25 ns a byte, which decides how many there are. On 72 machines the gateways were then 93% busy, and 945,500 edges a second got through with a median of 1.9 s. The old build took the whole million there,
with a p99 of 0.2 s. So routing by itself *lost* at that size. The price is now 50 ns. 72 machines were not run again.

## The fixed cost of writes in a small cluster

Writes take 1.2 to 2.3 of the 16 cores of the benchmark. We suspected format 11, and ran builds side by side, with eight servers, a million nodes and writes alone. Each comparison is one run on a busy machine.

| | CPU, ms a second |
| --- | --- |
| `0a047371`, and `84c61b27` with format 11 | 1,094 and 1,137 |
| at another time, `84c61b27` | 1,539 |
| with timers that tick together, and releases twice a second | 1,494 |
| **and with rounds that wait for a wave of writes, and members that are asked less often** | 1,407 |

So format 11 added 4%, and these changes save 9%. Syncs fell from 348 a second to 300, sends from 2,302 to 1,909, and wakes from 6,351 to 5,333.

We had hoped for one large cause, but the profile is flat. Applying takes 26%, of which appending is 12%, at about 100 ns for an entry, or one miss of the cache. Saves and scrubs take 11%, the gateway and its look-ups about 20%,
and transport, Raft and scheduling about 40%. Longer rounds might save another 0.12 cores, but would slow every acknowledgement, and were not built.
