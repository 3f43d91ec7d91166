# Ranks that called `set_epoch` before only some loops could deal different passes

**Status:** fixed

**Found by.** A tester of the latest fixes.

**How it showed.** Two ranks left two loops early, with no collective in them. One kept its first iterator, and both called `set_epoch` only before the third loop. The
second loop had 26 distinct seeds of 32, and nothing was raised. A second case needed a number that `set_epoch` had been given before.

**Cause.** Each rank decided alone whether a pass was over, from the last word of each other rank. That word named a pass by its number, and the next word replaced it. So
a rank could miss a word, or take an old one for news. Three earlier fixes had each added a field to it.

**Fix.** `torch/_turns.py` replaces all of that with one rule. Each rank has a position in the script: the passes that the script has chosen, the loops of more than one
batch since, and whether it has had a look since. A rank follows any that is further on, and is told its last eight turns. Ranks at the same position meet in one log in
the store, and so take one decision. There they also compare where in the script their loops began, which tells a look from a short loop. A rank that another waits for in
a collective joins that rank's loop.

Also, `set_epoch` now goes back to a resumed pass however many looks have come between.

`random_scripts.py` runs random scripts on real ranks, with looks, early breaks, kept iterators, repeated numbers, resumes, delays, and collectives or none. Before the
fix, the ranks made different passes in 28 of its first 100 scripts. With it they did in none of 400, on two to four ranks. [One kind of
script](bug-long_look_without_collectives_splits_the_ranks.md) still goes wrong, and is left out of those.

**Test.** `python/tests/regressions/test_shares.py::test_ranks_that_leave_loops_early_make_the_same_passes`, which has both cases, and
`test_ranks_make_the_same_passes_in_random_scripts`.

**Cost.** A few more writes to the store in each pass, and one in `set_epoch` and `load_state_dict`. All ranks must run the same version of the package. If one rank
leaves a loop after one batch while others take more, that loop now counts as its look, and it makes the pass again. After a `set_epoch` or `load_state_dict` of only some
ranks, those may once wait a pass for the others.

**Review.** A tester who had not seen the fix found the first script mended, and ran 275 scripts on two and three ranks before and after it. Lightning, and `torchrun`
with restarts and server faults, got the same batches as before, but 46 of the scripts got worse, with no error. Ranks whose stacks differ repeat passes or deal different
ones, all ranks stay in one pass if one of them takes a single batch of each loop, and one-batch loops repeat after a rank was frozen or made a choice of its own.
