# One rank's look at the last batch of a pass counted as that pass

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** Rank 0 called `next(iter(loader))` before training. With passes of one step it then stayed a pass ahead for good, and a quarter of the seeds went to no
rank. One step before the end of a resumed pass, it made a whole pass while the other rank made one step.

**Cause.** A loop said that it had finished its pass once it had handed over the last batch. So the other rank's first real step also looked like the end of the pass.

**Fix.** A loop that has taken only one batch has gone through its pass only once it asks for another (`Pass.was_gone_through`).

**Test.** `python/tests/regressions/test_shares.py::test_every_pass_is_whole`, with `a_look_at_the_only_batch` and `a_look_at_the_last_batch_of_a_resumed_pass`.

**Cost.** None.

**Review.** A tester who had not seen the fix ran two ranks through loops like Lightning's, which never ask for a batch after the last. They had passes of one step and
of ten, with and without shuffling, and a slow rank. Every pass was whole.
