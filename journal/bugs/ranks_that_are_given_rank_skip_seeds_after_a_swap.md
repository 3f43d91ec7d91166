# Ranks that were given `rank=` skipped seeds after a swap

**Status:** fixed for a swap before a rank's first loop

**Found by.** An independent review.

**How it showed.** One rank connected just before a swap and one just after. With `locality`, each dealt by its own graph's partitions. Without it, they trained on different graphs.

**Cause.** Such ranks compare nothing, and a loader went on with a graph that had been swapped out.

**Fix.** The late rank cannot tell, but the early one can: the name that it was given is now another graph's. It asks as its first loop begins, and after a state is loaded. It then raises `OtherHistory`, unless it was connected with `history=`. [Asking in every loop](renewal_stops_a_running_job_whose_ranks_are_given_rank.md) stopped running jobs, and was undone.

**What remains.** A swap goes unnoticed if one rank has begun its first loop before another connects, as when a single rank is restarted. No rank knows when the others connected. `history=` rules it out.

**Test.** `regressions/test_loaders_and_erasures.py`: `test_ranks_that_are_given_rank_raise_after_a_swap_unless_they_name_a_history`. `test_a_rank_that_connects_after_a_swap_does_not_join_running_ones` shows what remains, and is an expected failure.

**Cost.** One request for each such loader. If the catalog has no majority, that takes a quarter of the timeout, up to five seconds, and the loader goes on unchecked.
