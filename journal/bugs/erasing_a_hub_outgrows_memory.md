# Erasing a hub took a server past its memory

**Status:** fixed

**Found by.** A tester.

**How it showed.** A server with `ulimit -m` of 400 MiB held a node with 2 million edges. Erasing it took the server to 464 MiB. Erasing 4,000 nodes with as many edges ran out of memory halfway, and left the nodes with half of their edges.

**Cause.** Steps were cut and priced by their spots, and a spot may have any number of entries. The hub's 100,000 neighbors fitted in one step, which then took all 2 million.
Nothing asked for the memory of all steps before the first, and only the caller knew that more were due.

**Fix.** The gateway traces everything first, and [cuts the steps by entries](../erasing.md#whole-or-not-at-all). It refuses an erasure that would not fit, and the catalog keeps one that has begun until some server has finished it.

**Test.** `test_erasing_a_hub_stays_within_the_memory` and the test after it in `test_budget.py`, and `test_erasing.py::test_the_servers_finish_an_erasure_whose_caller_and_gateway_died`.

**Cost.** The gateway holds 24 bytes for each spot while it erases.
