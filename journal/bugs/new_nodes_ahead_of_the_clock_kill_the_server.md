# New nodes ahead of the clock killed the server

**Status:** fixed

**Found by.** A tester of [what waits for the clock](../waiting.md).

**How it showed.** A fast feed created 70,000 nodes with `create_missing`, in a graph whose second group has 1,024 floats. A server of 1 GiB aborted, and again at its restart.

**Cause.** Each node's zeros were copied into the waitlist and into the log, and no limit counted them.

**Fix.** A row of zeros waits without its bytes. The replica reserves the memory for storing it, and the catalog counts new nodes against its limit on what is ahead.

**Test.** `regressions/test_waiting_feeds.py::test_the_zeros_of_new_nodes_wait_in_no_memory_and_count_as_ahead`.

**Cost.** A fast feed that creates many nodes waits sooner.
