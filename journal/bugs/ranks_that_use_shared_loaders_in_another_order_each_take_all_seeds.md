# Ranks that made and used the same loaders in different orders each took all seeds

**Status:** fixed

**Found by.** A tester.

**How it showed.** Two ranks went over two splits in opposite orders, making each loader as they came to it. Each took all seeds of both, with no error.

**Cause.** At each moment the ranks' loaders have different seeds, so they count as split by the script. Ranks that pass their parts round make exactly the same calls.

**Fix.** A loader that cannot know raises. That happens at the first part that another rank has had whole, before any seed is taken twice.
A first version raised only on the rank that took such a part, which left the others waiting in a sliding window where rank `r` takes the day `t + r`, and was undone.
Now each rank judges all ranks' parts, from logs that all have read, so all raise together.

**Test.** `regressions/test_shares.py`: `test_all_ranks_raise_if_one_takes_a_part_that_another_has_had`.

**Cost.** Scripts that rotate or shuffle their shards must pass `rank=0, world_size=1`.
