# One rank's look into a resumed pass that has no steps left can put it ahead of the others

**Status:** fixed. The last paragraph says how. The rest is from when it was open.

**Found by.** An independent audit of the promises.

**How it showed.** Ranks resumed from a state that was saved after a pass's last step. One called `next(iter(loader), None)` while another waited in a collective, and got
`InvalidArgument`.

If no collective follows the look, it still counts as that rank's loop over the empty pass. Its next loop is then the next pass, or after `set_epoch` the whole of the
same one, while the other ranks make the empty one.

**Cause.** That look ends the pass. It was then taken for a pass that one rank had made alone. If the other ranks go on to their own empty loops, nothing tells it from
those.

**Fix.** Two were built and undone. [A new rule for agreeing on the pass](new_rule_for_ranks_repeats_passes.md) ended both cases, but left every later loop empty in
scripts that had no look. A smaller fix let the look pass while the other ranks are blocked in a collective. It turned an error into a silent split if each rank looks in
its turn, which is worse.

**Test.** `python/tests/known_bugs/2-wrong-answers/look_at_an_empty_resumed_pass_fails.py`, which is expected to fail.

**Cost.** None, since nothing was kept.

**Review.** A tester who had not seen the fix reran the first script and the test, which pass, and the open case, which still fails. No script that had worked got worse,
of 365 on two ranks and 176 on three. But if each rank looks in its turn, with a barrier after each look, the last one now ends up a pass ahead with no error, or the job
hangs if its steps have collectives. That raised `InvalidArgument` before.

That review was of the smaller fix, and is why it was undone.

**Closed** since by [fixed shares](../ranks.md). `test_course.py` and `regressions/test_shares.py` replace its script.
