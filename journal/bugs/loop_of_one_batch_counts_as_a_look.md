# A loop that trains on one batch counts as a look

**Status:** open

**Found by.** The ranks' fuzzer.

**How it showed.** A script resumed a pass, trained on one batch, and called `set_epoch` with that pass's number to begin it afresh. It got only the rest. So it does if no batch was left.

**Cause.** Those are the calls of a look after a resume, which the manual allows and which must get the rest.

**Fix.** None is possible while `next(iter(loader))` is a look: [the design](../ranks.md#what-no-loader-can-get-right) has the pairs of scripts. [Loops of two or three batches](brief_loops_count_as_looks.md) now raise.

**Test.** `python/tests/known_bugs/5-hangs-and-failed-calls/loop_of_one_batch_counts_as_a_look.py`, which is expected to fail.

**Cost.** None.
