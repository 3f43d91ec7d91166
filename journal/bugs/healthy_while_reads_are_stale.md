# The status was healthy while a server's reads were stale

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** Just after the catalog regained its majority, the status was healthy with a small lag, and later reads had a lag of over 5 s. That window is
short, so the script often missed it. A server that is cut off from the catalog's members, but not from the server that makes the status, shows the same for as
long as the cut lasts.

**Cause.** The server that made the status took its own lag for every server's, and added only the age of the epochs that a replica had not applied.

**Fix.** Each server reports for each replica the lag that a read would get there. That is the server's `lag` in the status, and at 3 s or more the replica is
`behind`.

**Test.** python/tests/regressions/test_repair.py::test_a_server_whose_reads_are_stale_is_not_healthy. It replaces the script, and does not depend on a race.
Without the fix the status is healthy, with a lag near zero, after six seconds of the cut.

**Cost.** A report has a few more bytes for each replica at its end, which earlier releases ignore. The lag of a server of an earlier release is estimated as
before.

**Review.** An independent review ran the original script, which found nothing in six turns, and the new test on the earlier release, where it fails with a lag of 0.02 s. The test
forces the same cause without a race, and checks both the health and the lag. It has no pause and no client reads, which the script has. In a cluster of six that was upgraded one server
at a time, both releases' `shoal status` worked through every server at every step.
