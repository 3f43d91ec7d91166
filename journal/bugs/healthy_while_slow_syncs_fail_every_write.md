# The status was healthy while slow syncs failed every write

**Status:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** Each sync took four seconds on two of three servers. No write was acknowledged within the default timeout, and all 39 statuses were healthy.

**Cause.** A trial write counted as trouble only after ten seconds, but a client's write waits for four syncs within five.

**Fix.** Two trials in a row that take over 2.5 seconds each are trouble too (`server/src/monitoring/measuring.rs`). Such a server is still given replicas, since a copy
may be what slows its disk.

**Test.** `test_storage.py::test_the_status_shows_disks_that_are_too_slow_for_a_write`.

**Cost.** A server whose syncs keep taking over about a second is not ready, and the status is then not healthy.

**Review.** A tester who had not seen the fix reran the first script and its control, which passed, and tried faster syncs. Up to 1.15 seconds the status stayed
healthy, and at most one write in twelve failed. At 1.4 seconds four in ten failed, it showed an outage, and the slow servers were not ready.
