# An iterator that was kept for examples took over the loader's state

**Status:** fixed

**Found by.** A tester who had not seen [the fix that caused it](look_within_a_pass_spoils_the_state.md).

**How it showed.** A script kept an iterator from before training, and took an example from it now and then. From the first of those on, `state_dict()` gave that
iterator's place, so a resumed run went back to it.

**Cause.** Any step of the earlier of two open loops made the state that loop's.

**Fix.** The state is that of the loop which has made more steps since the later one began (`Course.current` in `_plan.py`). An example that is taken just after a pass
has ended, or after only its first step, still looks like the script's own loop for the moment.

**Test.** `python/tests/regressions/test_shares.py::test_an_iterator_that_is_kept_for_examples_leaves_the_state_alone`.

**Cost.** None.

**Review.** A second tester read the change and ran random habits on two ranks, and found no fault of it.
