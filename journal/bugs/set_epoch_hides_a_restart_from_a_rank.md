# Ranks that call `set_epoch` before only some loops can deal different passes

**Status:** fixed. The last paragraph says how. The rest is from when it was open.

**Found by.** A tester of the latest fixes.

**How it showed.** Two ranks left two loops early, with no collective in them. One kept its first iterator, and both called `set_epoch` only before the third loop. The
second loop had 26 distinct seeds of 32, and nothing was raised. That case is fixed.

A second case is open. The ranks finish a pass, give `set_epoch` its number again, and leave two loops early. If one rank is late for those, the other makes the pass a
third time, and the late one may go on to the next.
A lower number, followed by one rank's look, can split the ranks even if every step has a collective.

**Cause.** The first case came from [a fix](kept_iterator_puts_ranks_in_different_passes.md): a rank told the restarts of its present pass only, so `set_epoch` erased
the count before the other rank had read it. In the second, a rank names a pass by its number alone. So what the late rank told of the earlier pass with that number is
taken for news.

**Fix.** A rank now tells the restarts of all its passes, which ends the first case. [A new rule for agreeing on the pass](new_rule_for_ranks_repeats_passes.md) ended
both, but broke commoner scripts and was undone. It told old news from new by how often a rank had called `set_epoch` or `load_state_dict`, and that count differs between
the ranks of scripts that work today.

**Test.** `python/tests/regressions/test_shares.py::test_ranks_that_leave_loops_early_make_the_same_passes`, with `set_epoch_after_two_loops_that_all_leave`. The open
case is `python/tests/known_bugs/2-wrong-answers/set_epoch_hides_a_restart_from_a_rank.py`, which is expected to fail.

**Cost.** What a rank tells the others grows by one number for each restart. All ranks must run the same version of the package.

**Review.** A tester who had not seen the fix reran the first script and the test, which pass, and the open case, which had 29 distinct seeds of 32. 48 more scripts that
keep an iterator, have a late rank and use numbers again made the same passes as before the fix. The known bug's script now shows the second case only, and the test
covers the first.

**Closed** since by [fixed shares](../ranks.md). `test_course.py` and `regressions/test_shares.py` replace its script.
