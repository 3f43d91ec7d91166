# The audit's shortage of memory got no write refused in `churn-three`

**Status:** fixed

**Found by.** A developer, running the audit.

**How it showed.** `tools/audit/run.py --seed 1 --only churn,churn-three` missed "no write was refused for lack of memory", and sometimes "the status did not show" it. Nothing was wrong, and no read failed.

**Cause.** The test is wrong, and the service is right. The fault hides the machine's memory and demands a refusal, but [memory.md](../../docs/memory.md#when-it-is-full) has always promised that none is given while a server's lists and nodes take less than 16 MiB.
This scenario's graph has 20,000 nodes and under a million edges, which take about 5 MiB. The rest is recent writes and the index of recent versions, so whether it passes 16 MiB depends on how fast the machine writes.
During the fault, a build that logged the figure had 11.7 to 15.5, 11.0 to 15.9 and 11.1 to 16.6 MiB on the three servers. They did see the shortage, and evicted their rows.

**Fix.** The fault now begins by importing a second graph that puts 18 MiB of nodes on each server, and ends by dropping it. No client uses it. The scenarios' graphs, clients, faults, seeds and limits, and the checker, are as they were.

**Test.** The command above, which then had 17 writes refused, and missed nothing.

**Cost.** None.

**Review.** An independent review agrees that the old test was wrong, and finds the new one as strict. It ran `churn-three` on real servers, once in each way:

| | 3343da7 | 72a6646 |
| --- | --- | --- |
| the old fault, seed 1 | passed, with 6 refusals | **no refusal** |
| the new fault, seed 1 | passed, with 5 | passed, with 5 |
| the old fault alone (`--faults squeeze`, seed 4031) | **no refusal** | not run |

So the old test did pass before this round's fixes, but only when the earlier faults had left enough writes in memory. Both releases have the same floor of 16 MiB, in the code and in the documents, and 3343da7 refuses nothing below it either.
Why the servers now hold a little less at that moment was not found out. The checker, its limits and the two shortages are unchanged, and the import and the drop excuse no call. A shortage below the floor is no longer played, and the old test demanded the wrong thing of it.

Counting what the replicas owe against the 16 MiB was tried instead, and undone, since it [broke that promise](small_graph_is_refused_within_its_grant.md).
