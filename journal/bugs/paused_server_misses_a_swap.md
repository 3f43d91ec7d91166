# A server that missed a swap wrote to the old graph

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** One server was paused during `shoal swap`. Writes by name that began after the swap were acknowledged in the old graph, which was dropped next.

**Cause.** The server looked the name up in its mirror of the catalog, which may be out of date by any amount.

**Fix.** A call that gives only a name waits until a majority has confirmed that the mirror has every swap so far (`Proposer::newest_names`). Concurrent calls share one question to the leader. A write that began *before* the swap may still commit in the old graph. After a renewal, the drop is then refused: see swap_drops_keyed_writes_in_silence.md. A call's deadline is now also taken once, before the name is looked up.

**Test.** python/tests/regressions/test_outcomes.py::test_a_write_by_name_through_a_server_that_missed_a_swap_is_in_the_new_graph. Without the fix the write was acknowledged in the old graph.

**Cost.** A gRPC call without the header `shoal-graph` waits for one or two round trips to the catalog's leader and its majority. In one rough run on a busy machine, 100 writes in a row took 11.5 ms each at the median with a debug build, and 9.5 ms with a release build from before the fix. Shoal's own clients send the header, and pay nothing.

**Review.** An independent review read the path of every call that names a graph, and ran the script and the test again. It found no way around the confirmation.
