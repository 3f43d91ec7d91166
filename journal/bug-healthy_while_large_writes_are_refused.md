# The status is healthy while large writes are refused for lack of memory

**Status:** open

**How it showed.** In an independent audit, servers of 500 MiB refused large writes while the status said that all reads and writes work. In an idle cluster, one write of 8 MB was refused 13 times in 20 s, with
"the memory is nearly full" and "see `shoal status`". The status was `healthy` after 12 of those refusals. A feed that repeats such a write is stuck, and nothing alerts its operator. Nothing is lost.

**Cause.** Not traced in the code. A write is refused if the reserve and its own need do not fit, and the status seems to look at the reserve alone.

**Fix.** None has been tried.

**Test.** `python/tests/known_bugs/4-memory-and-disk/healthy_while_large_writes_are_refused.py`, which is expected to fail.

**Cost.** None.

**Review.** Not yet reviewed.
