# An ingest stops for good at a node that is about to go idle

**Status:** open

**Found by.** A tester.

**How it showed.** With `--drop-idle` and rows without times beside edges, every run was refused at the same edge, and told to split its write.

**Cause.** The edge and its first row are sent together, and the server refuses a sequence in which a node may go idle part way.

**Fix.** None has been tried.

**Test.** Its script in `python/tests/known_bugs/3-times-and-feeds`, as an expected failure.

**Cost.** None.
