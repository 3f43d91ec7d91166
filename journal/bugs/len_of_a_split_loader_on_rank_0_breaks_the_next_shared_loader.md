# Asking one rank for the length of its part broke the next shared loader

**Status:** fixed

**Found by.** A tester of [the new matching](../matching-loaders.md).

**How it showed.** Rank 0 printed the length of its training loader, whose seeds the script had split. Rank 1 then took all the seeds of the validation loader, and rank 0 raised.

**Cause.** Both waited at loaders without twins, and both went on, though rank 0 was only about to make the second.

**Fix.** Only the rank that waits at the earlier such loader goes on.

**Test.** `regressions/test_shares.py::test_every_pass_is_whole`, with `the_length_of_a_part_on_one_rank_before_a_shared_loader`. The fuzzer now makes such scripts.

**Cost.** None.
