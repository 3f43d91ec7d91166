# Without collectives, one rank's own loop can be taken for a short loop of all ranks

**Status:** fixed. The last paragraph says how. The rest is from when it was open.

**Found by.** Random scripts on real ranks.

**How it showed.** Rank 0 took three batches alone. Both ranks then took three, with no collective, and went on with `set_epoch`. Those three steps had 41 distinct seeds
of 48, and nothing was raised. A look at a single batch does the same, before such loops or within them.

**Cause.** A loop that a rank leaves early is taken for a common one, unless a collective or another rank's finished pass shows otherwise. When rank 0 begins its second
loop, the ranks have made the same calls as in a script whose first loop was common.

**Fix.** [A new rule for agreeing on the pass](new_rule_for_ranks_repeats_passes.md) took every loop of one batch for a look, and compared the lines on which loops
began. That ended the plainer cases, though 11 of 200 random scripts with longer looks still went wrong. It broke commoner scripts, and was undone. To meet before every
loop would make each `set_epoch` a barrier, and hang scripts that work today.

**Test.** `python/tests/known_bugs/2-wrong-answers/long_look_without_collectives_splits_the_ranks.py`, which is expected to fail.

**Cost.** None.

**Review.** A tester repeated it, with the new rule and without. A rank that finds that the others left its pass unfinished and then chose another could make that pass
again, since a look may have any batches. Three lines to that effect mended this test under the new rule. They need its record of each rank's loops, and were not kept.

**Closed** since by [fixed shares](../ranks.md). `test_course.py` and `regressions/test_shares.py` replace its script.
