# A fast feed's rows filled the memory, and locked out the slowest feed

**Status:** fixed

**Found by.** A tester of [what waits for the clock](../waiting.md).

**How it showed.** On a server of 400 MiB, both feeds were refused for good.

**Cause.** The limit on waiting rows ignored the servers' memory, and only the slowest feed's writes release them.

**Fix.** The limit is at most a sixteenth of the smallest server's memory. Edges and other graphs were [counted later](waiting_edges_or_graphs_lock_out_the_slowest_feed.md).

**Test.** `regressions/test_waiting_feeds.py::test_a_fast_feeds_rows_leave_memory_for_the_slow_one`.

**Cost.** On small servers a fast feed waits sooner.
