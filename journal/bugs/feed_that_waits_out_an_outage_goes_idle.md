# A feed that waited out an outage went idle

**Status:** fixed

**Found by.** A tester.

**How it showed.** A partition had no majority for longer than `idle_after`. The clock jumped to the faster feed, although the slower one was sending all the time.

**Cause.** Only a call that came again after a refusal told the catalog that its feed waited. A long call did not, nor a write that was still looking up its string ids.

**Fix.** The client and the gateway both say so at intervals, for as long as a write with a bookmark is under way (`client/src/feeding.rs`).

**Test.** `regressions/test_waiting_feeds.py::test_a_feed_that_waits_out_an_outage_is_not_idle`.

**Cost.** A thread for each such write, and small entries in the catalog's log while one is slow.
