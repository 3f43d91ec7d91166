# A read that waited for a majority lacked an earlier write

**Status:** fixed

**Found by.** An independent review.

**How it showed.** After 7 s it returned the epoch of a replica that was cut off, with a true `lag`.

**Cause.** It kept its first choice, whatever the majority then offered.

**Fix.** A read that has spent over a second waiting only for witnesses starts again, once, at the newest epoch offered, if its own may be older than its start and there is time. Restarting any slow read was rejected, since that would double the work under overload.

**Test.** `regressions/test_unreachable_servers.py`.

**Cost.** Such a read is made twice.
