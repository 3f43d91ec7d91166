# If one rank keeps the iterator of a look and another looks in its first step, they deal different passes

**Status:** fixed. The last paragraph says how. The rest is from when it was open.

**Found by.** Random scripts on real ranks.

**How it showed.** Rank 0 looked at a batch before training, and kept that iterator. Rank 1 looked at one in the first step, before any collective. The pass had 51
distinct seeds of 64, and nothing was raised.

**Cause.** Both ranks say that they have [paused the pass](two_looks_put_ranks_in_different_passes.md), as they would if both were looking at a batch within it. So
rank 0 trains on the next pass.

**Fix.** [A new rule for agreeing on the pass](new_rule_for_ranks_repeats_passes.md) ended this by comparing the lines on which the loops began. Those also differ
under one rank's progress bar or profiler, so it was undone.

**Test.** `python/tests/known_bugs/2-wrong-answers/kept_look_and_another_look_split_the_ranks.py`, which is expected to fail.

**Cost.** None.

**Review.** A tester reran the script. It still shows the bug, with 51 distinct seeds of 64, and its control has all 64.

**Closed** since by [fixed shares](../ranks.md). `test_course.py` and `regressions/test_shares.py` replace its script.
