# A loop that trains on one batch counts as a look

**Status:** fixed for a resumed pass of one process, and open otherwise

**Found by.** The ranks' fuzzer.

**How it showed.** A script resumed a pass, trained on one batch, and called `set_epoch` with that pass's number to begin it afresh. It got only the rest. So it does if no batch was left.

**Cause.** Those are the calls of a look after a resume, which the manual allows and which must get the rest.

**Fix.** In a job of one process, that `set_epoch` now raises, and names `loader(index)`.

**What remains.** Two loops of one batch after one `set_epoch` get the same batch, and among several ranks a resumed pass still gives its rest. A review proposed to raise whenever a second loop would begin at the same place.
That would refuse a look by one rank after `set_epoch`, which an earlier fix made work and the ranks' fuzzer requires. It would also refuse a look inside the first step of any loop.
Short of that, no fix is possible while `next(iter(loader))` is a look: [the design](../ranks.md#what-no-loader-can-get-right) has the pairs of scripts. [Loops of two or three batches](brief_loops_count_as_looks.md) now raise.

**Test.** `test_looks_leave_a_resumed_pass_alone` in `test_course.py`. `python/tests/known_bugs/5-hangs-and-failed-calls/loop_of_one_batch_counts_as_a_look.py` shows what remains, and is expected to fail.

**Cost.** A script of one process that loads a state, looks at a batch and then calls `set_epoch` must now look with `loader([0])`, or before it loads.
