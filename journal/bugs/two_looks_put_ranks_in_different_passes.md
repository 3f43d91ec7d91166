# After two looks at a batch, the ranks dealt different passes

**Status:** fixed

**Found by.** A tester of the latest fixes.

**How it showed.** Rank 0 looked at a batch before training, and every rank looked at one in the first step, before any collective. The pass had 24 of its 40 seeds, and
nothing was raised.

**Cause.** Rank 1's look told the others that it had abandoned the pass, although its outer loop was still in it. So rank 0 went on to the next.

**Fix.** A rank that keeps the earlier loop's iterator says that it has paused that loop. If some ranks have paused a pass and others have abandoned it, all begin it
again.

**Test.** `python/tests/regressions/test_shares.py::test_every_pass_is_whole`, with `a_look_before_training_and_in_its_first_step`.

**Cost.** If all ranks leave a pass early and only some keep their iterators, the next loop has the same order. If they do so every time, and do not call `set_epoch`, every loop has.

**Review.** A tester who had not seen the fix reran the first script, which passed, and fuzzed ranks that leave passes early and keep their iterators.
That showed [a new bug](kept_iterator_puts_ranks_in_different_passes.md) of this fix, which is fixed.
