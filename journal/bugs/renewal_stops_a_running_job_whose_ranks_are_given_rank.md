# A renewal stopped a running job whose ranks were given `rank=`

**Status:** fixed

**Found by.** A tester of an earlier fix.

**How it showed.** The ranks had made a whole pass. After a swap they raised `OtherHistory`, though the manual says that training goes on.

**Cause.** [The check for a swap](ranks_that_are_given_rank_skip_seeds_after_a_swap.md) ran at the start of every loop, and whenever batches grew stale.

**Fix.** It runs only in a loader's first loop, and in the first after a state is loaded.

**Test.** `regressions/test_loaders_and_erasures.py`: `test_ranks_that_are_given_rank_raise_after_a_swap_unless_they_name_a_history`.

**Cost.** A rank that connects after a swap, beside ranks that are already running, is not noticed.
