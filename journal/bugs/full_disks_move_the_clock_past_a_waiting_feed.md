# A full graph moved its clock past a waiting feed

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Two feeds were refused at the times 20 and 400. The clock went to 400, and the slower feed's backlog was late for good.

**Cause.** The gateway moved the clock as an operator does, whatever the feeds had reached.

**Fix.** A refused write only says how far its own feed has come (`Command::Stalled`). Before format 13, the gateway itself stops at the slowest feed.

**Test.** `regressions/test_waiting_feeds.py::test_a_full_graphs_clock_passes_no_waiting_feed`.

**Cost.** A full graph frees no more than its slowest feed allows.
