# An erasure did not wait for queued records of the latest time

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Two feeds were both in day 5. The erasure returned at once, and a queued record of that day created the node again.

**Cause.** It waited until each feed had reached the latest time. Such a feed may have any number of further records of that time.

**Fix.** It waits until each has passed it, or is idle.

**Test.** `test_erasures.py::test_an_erasure_waits_for_queued_records_of_the_latest_time`. `test_a_graph_that_was_swapped_out_erases_without_waiting_for_its_feeds` relied on the bug for its new graph, which now drops its feeds first.

**Cost.** With coarse times an erasure waits for the next one, such as the next day, unless the feeds go idle.
