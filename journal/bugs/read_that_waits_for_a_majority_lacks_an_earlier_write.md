# A read that waited for a majority lacked an earlier write

**Status:** fixed

**Found by.** An independent review.

**How it showed.** After 7 s it returned the epoch of a replica that was cut off, with a true `lag`.

**Cause.** It kept its first choice, whatever the majority then offered.

**Fix.** A read that has spent over a second waiting only for witnesses starts again, once, at the newest epoch offered, if its own may be older than its start and there is time. Restarting any slow read was rejected, since that would double the work under overload.

The test later failed once, with a true lag of 7.3 s. Two ways lead there, and the failure does not say which it took. A read that waited before it chose its epoch still took the oldest one offered, and now takes the newest.
And a replica that is paused after it has stored a write, but before it has learned of the commit, is a witness that offers nothing newer. The first answer to that was to have the test apply the write first. A reviewer rejected it, since the original script still showed the bug in 4 runs of 8.
The test is as it was, and such a read now asks the catalog for the newest epoch. If that stays silent, the read returns what it has, with its true `lag`.

**Test.** `regressions/test_unreachable_servers.py`.

**Cost.** Such a read is made twice, and may wait up to five seconds more for the catalog.
