# A fast feed's edges, or the rows of many graphs, locked out the slowest feed

**Status:** fixed

**Found by.** A search for siblings of [the same bug with rows](waiting_rows_fill_the_memory_and_lock_out_the_slowest_feed.md).

**How it showed.** On a server of 400 MiB, a million edges ahead of the clock made it refuse both feeds for good. So did the waiting rows of five graphs. Edges without times were not limited at all.

**Cause.** Only rows were limited by the servers' memory, and each graph had a limit of its own.

**Fix.** From format 14 on, edges count too, with their attributes, and graphs that have feeds divide the limit equally. Giving a graph whatever the others leave would let one stuck feed hold up every graph.

**Test.** Three tests in `regressions/test_waited.py`.

**Cost.** A fast feed waits sooner if the smallest server has under about 2 GiB for each graph with feeds, or more with wide attributes. Each graph can still be over its share by a write.
