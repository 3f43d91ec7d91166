# A pass of all ranks was refused as one rank's alone

**Status:** fixed

**Found by.** A tester who had not seen [the fix that caused it](lone_pass_has_part_of_the_seeds.md).

**How it showed.** A later pass without collectives raised `InvalidArgument` if another rank had been silent for 30 s before it, or if this rank had once made an extra
loop.

**Cause.** The end of a pass gave up on a silent rank at once. And after an extra loop this rank's count of passes was too high, so it waited for loops that the others
would never make.

**Fix.** A silent rank has ten minutes to return. A rank lowers its count of passes to that of any rank which is still in a loop.

**Test.** `python/tests/regressions/test_shares.py::test_every_pass_is_whole`, with `a_rank_that_is_silent_between_passes` and
`a_pass_without_collectives_after_a_whole_loop_of_one_rank`.

**Cost.** A lone pass after the other ranks have exited warns after 10 s, and raises only after ten minutes.

**Review.** A second tester ran random loaders on three ranks, and found [another pass that was refused](look_at_an_empty_resumed_pass_fails.md).
