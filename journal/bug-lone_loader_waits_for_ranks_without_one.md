# A loader of one rank waits if the other ranks have made no loader at all

**Status:** open

**How it showed.** The audit made a loader on rank 0 alone, while rank 1, which had never made one, stood in a barrier. The loader warned after 10 s and was still waiting after two minutes.
[python.md](../docs/python.md#loaders) says that it goes on alone after 2 or 30 seconds. No batch is wrong, and `rank=0, world_size=1` avoids it, as the warning says.

**Cause.** A rank gives signs of life only once it has made a loader. Until then it looks like a rank that is slow to start.

**Fix.** None was tried.

**Test.** `python/tests/known_bugs/5-hangs-and-failed-calls/lone_loader_waits_for_ranks_without_one.py`, which is expected to fail.

**Cost.** None.

**Review.** Not yet reviewed.
