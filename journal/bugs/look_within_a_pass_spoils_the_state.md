# After a look at a batch within a pass, a resumed run skipped seeds

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** At step 2 of a pass, a script called `next(iter(loader))` to log an example. The state that it saved at step 6 was that of the look, in the next pass,
so a resumed run lacked four steps.

**Cause.** The state was always that of the loop which had begun last.

**Fix.** A loader remembers the pass that was under way when a loop began (`Course.current` in `_plan.py`). The state is that pass's once it has gone on, or once the
later loop has been dropped after a single batch.

**Test.** `python/tests/regressions/test_shares.py::test_a_look_within_a_pass_leaves_the_state_alone`.

**Cost.** None.

**Review.** A tester who had not seen the fix kept an iterator from before training and took an example from it now and then, which made the state that iterator's for
good. Of two open loops, the state is now that of the one which has made more steps since the later one began
(`test_an_iterator_that_is_kept_for_examples_leaves_the_state_alone`). If such an iterator is used just after a pass has ended, or after only its first step, it still
looks like the script's own loop. A second tester read that change and ran random habits on two ranks. With or without it, ranks dealt different passes in silence if one
looked before training and another looked before its first collective, [which is fixed](two_looks_put_ranks_in_different_passes.md) unless
[the first keeps its iterator](kept_look_and_another_look_split_the_ranks.md).
