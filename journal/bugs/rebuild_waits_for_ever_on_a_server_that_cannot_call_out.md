# A rebuild waited for ever on a server that could not call out

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A spare answered probes, was given a dead voter's replica, and never heard of it.

**Cause.** A server counted as well however stale its mirror was.

**Fix.** The greeting says whether the server has heard from the catalog lately. After ten probes in a row without that, it is failing: its moves are cancelled, and it gets no replica or seat. One probe would not do, since every server says so just after an election.

**Test.** `regressions/test_unreachable_servers.py`.

**Cost.** None.
