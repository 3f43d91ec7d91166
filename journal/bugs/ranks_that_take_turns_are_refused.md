# Ranks that take turns at a pass are refused as if only one used the loader

**Status:** open

**Found by.** A tester of [the check for lone passes](lone_pass_has_part_of_the_seeds.md).

**How it showed.** Rank 0 made its pass while rank 1 stood in a barrier, and rank 1 was to make its own afterwards. Rank 0 got `InvalidArgument`. So it did if rank 1 had
only started an asynchronous barrier, and began its pass after rank 0 had ended its own. No data is wrong.

**Cause.** At the end of its pass, rank 0 sees a rank that has not begun the pass, and has been in a collective for two seconds. It would see the same if it were
evaluating alone, with only its share of the seeds.

**Fix.** None is possible for ranks that take turns: the two scripts do the same until rank 0's loop returns, and a later error would come after the partial result has
been used. For an asynchronous collective, PyTorch tells only that it is unfinished, and not whether the rank waits for it. The error now names the remedy, which is to
pass `rank=` and `world_size=`.

**Test.** `python/tests/known_bugs/5-hangs-and-failed-calls/ranks_that_take_turns_are_refused.py`, which is expected to fail.

**Cost.** None.

**Review.** A tester repeated both cases, and found that `rank=` and `world_size=` avoid the error. The argument holds for ranks that take turns: until its loop returns,
rank 0 cannot tell them from ranks that will never come. It is weaker for a rank that is merely slow after an asynchronous collective, whose own stack might show that it
is not waiting, which was not tried.

**Shown impossible.** [The design of the ranks](../ranks.md#what-no-loader-can-get-right) keeps the error. An error that came only at the rank's next call was considered again, and would let a lone evaluation end with half of its seeds.
`regressions/test_shares.py` checks that the error names the arguments, and that turns work with them.
