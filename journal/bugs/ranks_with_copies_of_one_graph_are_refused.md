# The manual did not say that ranks on different copies of a graph are refused

**Status:** fixed

**Found by.** A tester.

**How it showed.** Each rank imported the same data into a cluster of its own, and the loaders raised.

**Cause.** [An earlier fix](ranks_train_on_different_graphs_after_a_swap.md) compares the graphs' histories, and had no upgrade step.

**Fix.** The changelog and the manual say so. The refusal stays, since nothing proves that two graphs are equal, so the tester's script still says `BUG`. Such ranks pass `rank=` and `world_size=`.

**Test.** `regressions/test_mismatched_ranks.py` has the refusal.

**Cost.** None.
