# Drawing by weight

**Problem.** PyG's `weight_attr` was refused. A weighted draw must replay exactly, whichever way compaction has divided a list, and must not read a hub's whole list.
An earlier build, whose code is lost, ran at 0.3 of the plain rate, and timed out on a hub with many removals.

**Decision.** A weight counts as a whole number of units of 2⁻⁴⁸, so sums are exact in 128 bits. A pick is a random point within the weight that is left, found through stored running sums.

**Result.** See [benchmarks/weights](../benchmarks/weights). Both targets for speed are missed.

## Options for the draw

All but the last were reasoned about and not built.

| option | why not |
| --- | --- |
| A random key for each entry, as PyG does | It reads the whole list. |
| An alias table for each list | It cannot serve a range of times or an earlier epoch, and each write rebuilds it. |
| Pick uniformly, and accept in proportion to the weight | It needs no sums, but tries as often as the greatest weight exceeds the mean. Payments have a long tail. |
| Sums as floats | Their rounding depends on where stripes and segments begin, so compaction would change batches. |
| Exact sums over all of float32's range | Five words for each sum. |
| Draw among all entries, and try again after a removed one | It needs no weights of holes, but a batch would no longer be drawn as if the edge had never been there. |
| Independent picks, and another try after a repeat | It never ends if one entry has nearly all the weight. |
| **Each pick within the weight that is left** | Chosen. A pick depends on the one before, so a block of lists takes turns, and their cache misses overlap. |

## What the first version got wrong

Commit 76a730e9 had this draw. It has been ported, with the same test vectors.

- **One read of a pin made the newest graph draw removed edges.** An independent review found it. The weights of a list's holes are looked up by position and kept. Once all its holes have left the window,
  later ones count their positions from another start, and the pin looked those up too. Now a look-up ends at the last hole that its own epoch has. All holes up to that one were in one window, so they share a start.
  A reader uses what is kept only if that has every hole which hides an entry from it. Two look-ups are kept, so that a pin and the newest graph do not displace each other.
- **The sums of loaded segments and of holes were not counted as memory,** and the first reader made them. Those of segments and stripes are now made at loading, and counted with them. Those of holes count while they live.
- **Kept weights were tied to the state of erasures.** They are now tied to the names of the list's files, which change whenever a weight can.
- **The entries ahead of the clock were added up for each subgraph.** A long list's are now added up once for each call. So are the dated entries of a relation without times, which that version did not have.

## Speed

Each figure is the time for a draw of 10 over that for a uniform one in the same run, without times, for nodes chosen by degree. The machine was busy, and runs differed by a third.

| step | ratio | note |
| --- | --- | --- |
| The port, with a sum for every 8 entries and a table in place of a shift of 128 bits | 4.3 to 8.9 | Those two were not timed by themselves. A hub cost 1.4 times a small node, but only because small nodes were slow. |
| Lists of up to 128 entries are read whole, and their sums compared in 64 bits. The search looks at a window of 8 sums without a branch. | 5.0 | The two were timed together. The compiler turned the comparisons into gathers of single words. The hub gained nothing that could be seen, against my guess. |
| Those comparisons written with vector types | 3.8 to 5.0 | Small nodes went from 4.3 to about 4.1, which is within the noise. |

Leaving out the low bits that all of a list's weights lack changes no pick, since rounding down twice is the same as doing so once.

## What stands in the way

A batch of 24 ms takes 21 ms more by weight, and may take 10. About 40% of the draw's own time is in `settle`, half of it in the scan of a block. A third is in the short lists, and a quarter in passing the earlier picks.

- The scan could take all 8 weights in vector registers. Each round could keep less for each list, since a block's state now outgrows the first cache.
- A short list's picks wait for each other. Several lists side by side would hide that.
- A list's holes lose their weights with each removal. Carrying those over by position would spare a hub on disk a read for each hole.
- A list on disk reads both ends of each run. A sum for each run in the shelf's index would spare that, at five times the index's memory.

## A second pass

Two changes were timed together, with `benchmarks/removing/batches.py 8000000 --weights` on four crowded cores. A block's picks go on as one flat list, where each list had made a call that cleared a kilobyte.
And a short list's floats become 64-bit integers by a shift, without the detour through 128 bits, unless their exponents differ by more than 32.

| batches/s by weight over uniform ones, median of five rounds | before | after |
| --- | --- | --- |
| without times | 0.51 | 0.58 |
| with times, on the newest graph | 0.46 | 0.63 |
| as of a time | 0.57 | 0.63 |

The target of 0.7 is still missed. The searches of long lists did not change, and were about two fifths of the extra time before.
