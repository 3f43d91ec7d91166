# The draw

**The problem.** Neighbor sampling must give the same result on every replica, for ever, and cost the same at any degree.

**The decision.** Use Floyd's algorithm, with random numbers derived from the batch's seed and the node's id.

**The result.** A sample takes exactly `fanout` random numbers, can be written in ten lines, and passes tests of uniformity.

## Background

Which entries a sample takes must be a pure function of the seed, the node's id, the
degree and the fanout, for ever: replay, hedging and the oracle all rest on it. It must be uniform without
replacement, and cost the same for a list of 5 million entries as for one of 50.

The alternatives were reasoned about, not built.

| way | cost | why not |
| --- | --- | --- |
| reservoir sampling, or ranking entries by a hash | O(degree) | a hub would take milliseconds |
| a partial Fisher-Yates shuffle | O(fanout), with a map of the swaps | more work than Floyd's for the same law |
| rejecting repeats | O(fanout) on average | unbounded, and slow when the degree is just over the fanout, which is common |
| a library's range sampling | | free to change between its versions |
| **Floyd's algorithm over SplitMix64** | exactly `fanout` numbers | chosen: ten lines in any language |

The stream is keyed by the node's *id*, not its handle, so that the number of partitions never shows. That
is why the id sits in the record that a draw reads anyway. A number is brought into range by a
multiplication with no rejection; the bias is under degree / 2^64. Floyd's algorithm makes every *set*
equally likely but not every order, and [no more is promised](../docs/promises.md).

**Evidence.** The tests read the vectors from `docs/draw.md` itself. Chi-square holds, within five
deviations on either side, for all 495 subsets of 4 in 12 over consecutive seeds and over consecutive ids;
for pairs of draws at adjacent seeds, adjacent ids, and seed and id exchanged; and for a list that is part
imported, part folded and part still in memory.

**Cost.** With everything in cache, plain arrays took 55 ns a node at fanout 5 on a crowded machine, against
105 ns from memory. So the arithmetic is about half of the floor, and the rest is in
[read-kernels.md](read-kernels.md).
