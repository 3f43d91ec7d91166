# Ranks that passed their parts of the seeds round were refused

**Status:** fixed

**Found by.** A tester of [the new matching](../matching-loaders.md).

**How it showed.** A script made a loader for each pass, over the part that another rank had before. The second pass raised.

**Cause.** A loader that equalled one which another rank had kept to itself always counted as a missed twin.

**Fix.** It does not if the ranks use their loaders at the same point. A loader at which one rank has found another waiting is no twin of a later one.

**Test.** `regressions/test_shares.py::test_every_pass_is_whole`, with `parts_that_go_round`.

**Cost.** A script without collectives, whose rank 0 uses a lone loader before it makes the next common one, makes the same calls. It raises only at rank 0's last loader.
