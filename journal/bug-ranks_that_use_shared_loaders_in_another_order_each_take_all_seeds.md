# Ranks that made and used the same loaders in different orders each took all seeds

**Status:** fixed

**Found by.** A tester.

**How it showed.** Two ranks went over two splits in opposite orders, making each loader as they came to it. Each took all seeds of both, with no error.

**Cause.** At each moment the ranks' loaders have different seeds, so they count as split by the script. [Ranks that pass their parts round](bug-ranks_that_rotate_their_own_shards_are_refused.md) make exactly the same calls, and must each get all of their part.

**Fix.** A loader cannot know which of the two is meant, so it raises, and names the arguments for each. That happens at the first loader whose seeds another rank has had, so before any seed is repeated. Only the seeds are compared, and only with loaders that the other rank has used whole: a tester showed that `seed=` could hide the repeat, and that unused loaders caused a false alarm. We had first kept the rotation working, and left the other script wrong in silence.

**Test.** `regressions/test_shares.py::test_a_split_that_another_rank_has_had_whole_is_not_repeated_in_silence`. The case `parts_that_go_round` now passes `rank=0, world_size=1`.

**Cost.** A script that passes its parts round needs those two arguments, and learns so only at its second pass. The changelog has the step.
