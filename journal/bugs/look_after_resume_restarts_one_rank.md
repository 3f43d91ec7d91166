# After a look at a resumed pass, `set_epoch` began it again on that rank alone

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** Two ranks loaded a state at step 6 of 10. Rank 0 looked at a batch, and both called `set_epoch` with that pass. Rank 0 made ten steps and rank 1 four,
and 24 of 80 seeds came twice.

**Cause.** The look had moved the loader on to the next pass, so `set_epoch` went back to the first step.

**Fix.** If the latest loop was over that very pass and has not ended, `set_epoch` goes back to where that loop began.

**Test.** `python/tests/regressions/test_shares.py::test_every_pass_is_whole`, with `a_look_before_set_epoch_resumes_a_pass`.

**Cost.** A script that leaves a resumed pass early, and sets the same pass again, now resumes it again.

**Review.** A tester who had not seen the fix finished a resumed pass without asking for a batch after the last. `set_epoch` with the same number then gave only the
rest of that pass again. It now gives the whole pass (`test_set_epoch_gives_a_whole_pass_after_the_last_batch_of_a_resumed_one`).
A look by one rank into a resumed pass that has no steps left [can still split the ranks](look_at_an_empty_resumed_pass_fails.md) once they call `set_epoch`.
