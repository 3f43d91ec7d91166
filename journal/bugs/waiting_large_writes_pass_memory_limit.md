# Large writes took a server that was cut off past its memory

**Status:** fixed

**Found by.** An independent review of earlier fixes.

**How it showed.** In an independent review, 90 writes of 8 MB went over gRPC to a server of 500 MiB whose peers were paused. It grew to 887 MiB.

**Cause.** To ask for its [turn](large_writes_stay_in_doubt.md), a large write first looked up its graph, which can need the catalog. Any number of writes could wait for that unread, and each left up to 8 MiB in its connection, uncharged.

**Fix.** A write looks up its graph that early only if it needs a turn, and for a second at most. The limit of two waiting writes now covers all that they wait for, and holds for the server and not for each graph.

**Test.** `python/tests/regressions/test_large_writes.py::test_large_writes_that_wait_for_the_catalog_stay_within_the_memory` measured 886 MiB. The scenario now takes 132.

**Cost.** A third large write that arrives at one server while two wait there is refused as overloaded, even if it is for another graph. Clients send it again.

**Review.** An independent review sent twelve writes of 16 MB at once to two graphs on one server of 1,000 MiB, and ten to three such servers. All committed within a second, and no server passed 490 MiB, where 3343da7 reached 750.
It did not try a crowd of plain gRPC callers, who must themselves send a refused write again.
