# A plan for batches as of a time

**The problem.** Our target is judged by `shoal plan`. Before a rehearsal of U8 on 8 machines, we asked it what to expect. It said 59 batches a second, and 84 at home. There were 12.2 and 18.8.
For 64 machines it said 272 and 450. `--time` changed only the memory and the edges' bytes, so it had modelled a batch of the newest graph: 379,000 nodes where there were 1.11 million, and 31% from the cache where there were 6%.

**The decision.** `--input-time` chooses a second shape of batch, with four constants.

| | the newest graph | as of a time | from where |
| --- | --- | --- | --- |
| nodes | a curve by the graph's size | 1.19 million with types | U8 had 1.03, 1.11 and 1.19 million at 2, 6 and 40 million nodes |
| hits of a cache of the share `c` | `c^0.29` | `c` | 2% at 2%, and 6% at 6% |
| what home seeds keep at home | 15% | 30% | 122 MB against 174 in the rehearsal |
| CPU to find a row, and to label a node | 100 and 170 ns | 150 and 50 ns | [one machine's profile](time-of-a-batch.md#the-table) |

| option | why not |
| --- | --- |
| Tell users to pass `--batch-nodes` and `--cache-hits` | They plan before they have a batch, and the default was five times too high. |
| Derive the batch from each relation's degrees within the window | *Reasoned about.* It would follow a denser graph, which the constant does not. But the degrees' skew decides the result, and a user cannot state that. |

## Against 64 machines

The prediction was [committed](../benchmarks/full-size/capacity/predictions.txt) before the run, with the rehearsal's 2 Gbit/s.

| | predicted | measured | |
| --- | --- | --- | --- |
| shuffled: batches/s; MB; calls | 53; 285; 272 | 59.4; 248; 246 | −11%; +15%; +11% |
| at home: the same | 75; 203; 272 | 89.8; 155; 180 | −16%; +31%; +51% |

The model gives every node the graph's mean width, but a batch has more of the narrow merchants. And home seeds kept 37% of the bytes at home, not 30%.
We did not refit it, so that the figures for the target come from a model that has been tested. Both errors make those too low.
With the 1.3 Gbit/s that bare TCP reached among the 64 it would have been 42% and 46% too low, because that test waits for the slowest machine.
The model knows nothing of a barrier, of scoring, or of feeds that fall behind, and those were what went wrong.
