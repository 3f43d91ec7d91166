# The status was healthy while large writes were refused for lack of disk

**Status:** fixed

**Found by.** This was not recorded. It came to light during the work on related bugs.

**How it showed.** A server with 115 MiB free and a reserve of 64 refused a write of 40 MB with "the disk is nearly full", and `shoal status` had no problem to report.

**Cause.** Only a refusal [for lack of memory](healthy_while_large_writes_are_refused.md) was remembered, since trouble with the disk also makes a server unready.

**Fix.** A refusal for lack of disk counts as a shortage for ten seconds too, so the status shows it and the thorough compaction runs. It alone does not make the server unready.

**Test.** `python/tests/regressions/test_reclaiming.py::test_the_status_shows_that_a_large_write_finds_no_disk_and_the_server_stays_ready`, in which the status had no problem.

**Cost.** Behavior: for ten seconds after such a refusal the status is not `healthy`, and `shoal_disk_failing` is 1, even if smaller writes commit.

**Review.** An independent review followed every use of the new shortage. It reaches the status, the metric and the thorough compaction, and moves no replica. The test passed four times of four on a busy machine.
