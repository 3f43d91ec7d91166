# After a resumed pass, `set_epoch` with its number gave only the rest of it again

**Status:** fixed

**Found by.** A tester who had not seen [the fix that caused it](look_after_resume_restarts_one_rank.md).

**How it showed.** A script took the last four batches of a resumed pass of ten, without asking for one more. After `set_epoch` with the same number, its next loop had
four batches and not ten.

**Cause.** A loop counted as ended only once it had asked for a batch after the last. Until then it was taken for a look, which `set_epoch` undoes.

**Fix.** A loop that has handed over the last batch, and more than one, has also gone through its pass (`Pass.was_gone_through`).

**Test.** `python/tests/regressions/test_shares.py::test_set_epoch_gives_a_whole_pass_after_the_last_batch_of_a_resumed_one`.

**Cost.** None.

**Review.** A tester who had not seen the fix reran its test, and took the last four and the last two batches of resumed passes, after which `set_epoch` gave a whole
pass. If only one batch was left, taking it still counts as a look, and `set_epoch` gives that batch again.
