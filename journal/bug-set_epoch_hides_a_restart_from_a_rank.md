# Ranks that call `set_epoch` before only some loops can deal different passes

**Status:** open

**Found by.** A tester of the latest fixes.

**How it showed.** Two ranks left two loops early, with no collective in them. One kept its first iterator, and both called `set_epoch` only before the third loop. The
second loop had 26 distinct seeds of 32, and nothing was raised. A fuzzer met a second case in 4 of 260 runs, each of which gave `set_epoch` a number that had been used
before.

**Cause.** The first case comes from [a fix](bug-kept_iterator_puts_ranks_in_different_passes.md): a rank counts the restarts of its present pass only, so `set_epoch`
erases the count before the other rank has read it. The second is older, and probably comes from what a rank told of the earlier pass with that number. It has no script
yet.

**Fix.** A count for each pass ended the first case and not the second, and was too little tested to keep. The earlier fix stays, because [the bug that it
ends](bug-two_looks_put_ranks_in_different_passes.md) takes fewer unusual steps.

**Test.** `python/tests/known_bugs/2-wrong-answers/set_epoch_hides_a_restart_from_a_rank.py`, which is expected to fail.

**Cost.** None.

**Review.** Not yet reviewed.
