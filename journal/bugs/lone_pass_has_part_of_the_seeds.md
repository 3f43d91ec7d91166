# A later pass that one rank made alone had only its share, with no error

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** Two ranks made a pass. Rank 0 then looped alone, to score every node, while rank 1 stood in a barrier. It got 40 of 80 seeds, and no error.

**Cause.** The end of a pass checked only that the other ranks had ever used the loader.

**Fix.** The ranks count their loops. A loop notes which ranks have yet to join it, and its end waits for them, or raises if they are blocked. A rank that is within a
loop, or has begun more loops than this one has made passes, is not waited for, so that a real pass never raises. A lone pass can therefore still go unnoticed after the
others have left a loop early.

**Test.** `python/tests/regressions/test_shares.py::test_a_later_pass_of_one_rank_says_that_it_had_only_a_share`.

**Cost.** One read of the store as a loop begins. Without collectives, a rank ends its pass only once the others have begun theirs.

**Review.** A tester who had not seen the fix found that a real pass raised if another rank had been silent for 30 s before it, or if this rank had once made an extra
loop. Both are mended, with two cases in `test_every_pass_is_whole`, so a lone pass after the other ranks have exited now warns after 10 s and raises after ten minutes.
Ranks that take turns at a pass, with a barrier between them, look like lone ranks and are refused, as they already were in a first pass. A second tester ran random
loaders on three ranks. If a state is from a pass's last step, and one rank looks at a batch after loading it, that rank could be refused as a lone one,
[which is partly fixed](look_at_an_empty_resumed_pass_fails.md).
