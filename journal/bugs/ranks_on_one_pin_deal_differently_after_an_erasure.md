# Ranks on one pin dealt differently after an erasure

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A node was erased between the starts of two ranks. A quarter of the nodes were then trained on twice in each pass, and a quarter never.

**Cause.** The ranks shuffled lists of different lengths. On the live graph, one erasure and one new node likewise passed the check that the nodes are still the imported ones.

**Fix.** Erased nodes keep their places ([listings.md](../listings.md)). On the live graph, ranks that are given `rank=` keep those of all erased nodes, and count places.

**Test.** `regressions/test_loaders_and_erasures.py`: `test_every_seed_comes_once_or_a_rank_raises`, and `test_ranks_that_start_around_an_erasure_and_a_new_node_are_refused`.

**Cost.** None.
