# Ranks that were given `rank=` skipped seeds after a swap

**Status:** fixed

**Found by.** An independent review.

**How it showed.** One rank connected just before a swap and one just after. With `locality`, each dealt by its own graph's partitions. Without it, they trained on different graphs.

**Cause.** Such ranks compare nothing, and a loader went on with a graph that had been swapped out.

**Fix.** The late rank cannot tell, but the early one can: the name that it was given is now another graph's. It asks at the start of each loop, and when its batches grow stale, as a swapped-out graph's do. It then raises `OtherHistory`, unless it was connected with `history=`.

**Test.** `regressions/test_loaders_and_erasures.py`: `test_ranks_that_are_given_rank_raise_after_a_swap_unless_they_name_a_history`.

**Cost.** One request at the start of each loop of such a loader. If the catalog has no majority, that takes a quarter of the timeout, up to five seconds, and comes again ten seconds later. The loader then goes on unchecked. A job that began long before the swap raises too, since no rank knows when the others connected. On a snapshot, a swap is noticed only at the next loop.
