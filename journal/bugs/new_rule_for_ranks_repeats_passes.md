# A new rule by which ranks agreed on the pass made ordinary scripts repeat or lose seeds

**Status:** fixed

**Found by.** A tester who had not seen the rule, which was meant to fix [another bug](set_epoch_hides_a_restart_from_a_rank.md). It was never released.

**How it showed.** The tester ran 275 scripts on two and three ranks before and after the change, and 46 got worse, with no error. After a resume at the end of a pass,
every loop was empty if one rank had loaded the state twice. If one rank began a loop from another line, as under a profiler or a progress bar, the ranks repeated a pass
or dealt different ones. If one rank took a single batch of each loop, all ranks stayed in one pass for ever. Loops of one batch also repeated after a rank was frozen or
had undone a look.

**Cause.** The rule gave each rank a position in the script: the number of passes that it had chosen, its loops of more than one batch since, and the lines on which they
began. A rank followed any that was further on. But ranks that make the same passes can differ in all three.

**Fix.** The rule is undone. It had mended all 28 of 100 random scripts in which the ranks made different passes, but those take rarer steps than the scripts that it
broke. Comparing no lines ended one of the regressions. Mending the others was not tried, since they come from the counts on which the rule rests.

**Test.** `python/tests/regressions/test_shares.py::test_ranks_that_leave_loops_early_make_the_same_passes`, with its last three cases, and
`test_ranks_go_on_after_an_empty_resumed_pass_that_one_of_them_loaded_twice`. On two ranks and on three, none of the 275 scripts is worse than before the rule.

**Cost.** What only the rule had mended is open again: [a number that `set_epoch` is given twice](set_epoch_hides_a_restart_from_a_rank.md), [looks next to short
loops](long_look_without_collectives_splits_the_ranks.md), [a kept look and another](kept_look_and_another_look_split_the_ranks.md), and [a look at an empty pass
that no collective follows](look_at_an_empty_resumed_pass_fails.md).
The ranks make different passes in 27 of those 100 random scripts, which are dense with such steps.

**Review.** Another tester reran the tests and the three scripts that showed the regressions, which all pass. Of the 275 scripts on two ranks, and 176 of them on three,
four that used to raise now work. The others make the same passes as before the rule.
