# A server whose limit was lowered can outgrow it as it restarts

**Status:** open

**Found by.** A tester of the latest fixes.

**How it showed.** 300,000 nodes had 50 versions each. The server's limit was lowered to 887 MiB, and it served reads with 687. As it restarted it took 930. With a fixed
limit, no server passed it in six runs.

**Cause.** [A fix](bug-rolling_restart_stops_writes_with_row_versions.md) gives nearly full histories the memory that they are owed as they are loaded. A lowered limit no
longer has that memory.

**Fix.** None has been tried. Loading would have to know what all the server's replicas need before it doubles any. That fix was kept, because the bug that it ends needs
only a rolling restart.

**Test.** `python/tests/known_bugs/4-memory-and-disk/restart_doubles_row_versions_past_a_lowered_limit.py`, which is expected to fail.

**Cost.** None.

**Review.** Not yet reviewed.
