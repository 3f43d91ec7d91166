# Drawing by weight

**Problem.** PyG's `weight_attr` was refused. A weighted draw must replay exactly, whichever way compaction has divided a list, and must not read a hub's whole list.
An earlier build, whose code is lost, ran at 0.3 of the plain rate, and timed out on a hub with many removals.

**Decision.** A weight counts as a whole number of units of 2⁻⁴⁸, so sums are exact in 128 bits. A pick is a random point within the weight that is left, found through stored running sums.

**Result.** See [benchmarks/edits](../benchmarks/edits).

## Options for the draw

All but the last were reasoned about and not built.

| option | why not |
| --- | --- |
| A random key for each entry, as PyG does | It reads the whole list. |
| An alias table for each list | It cannot serve a range of times or an earlier epoch, and each write rebuilds it. |
| Pick uniformly, and accept in proportion to the weight | It needs no sums, but tries as often as the greatest weight exceeds the mean. Payments have a long tail. |
| Sums as floats | Their rounding depends on where stripes and segments begin, so compaction would change batches. |
| Exact sums over all of float32's range | Five words for each sum. |
| Independent picks, and another try after a repeat | It never ends if one entry has nearly all the weight. |
| **Each pick within the weight that is left** | Chosen. A pick depends on the one before, so a block of lists takes turns, and their cache misses overlap. |

Holes do not store their entries' weights, since an erasure must destroy those. A list with few holes looks them up at each draw. One with many keeps their sums until its holes change.

## Where it stands

A batch on M takes about 120 ms of CPU in all, so 0.8 of the rate leaves 30 ms for weights. A first run on a tenth of M, with a debug build, added about 95 ms on the servers.
The draw has not been profiled or tuned. The first suspect is the scan of up to 16 entries after each stored sum, which turns each float into 128 bits and ends in a branch that cannot be predicted.
`cargo bench -p shoal-graph --bench kernels -- edits` times the draw alone. It has not been run.
