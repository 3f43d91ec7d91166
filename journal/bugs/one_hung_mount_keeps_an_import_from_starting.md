# One hung mount kept an import from starting

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The input's mount hung on one of three servers. `shoal import --workers servers` printed nothing and never began, whatever `--patience` was.

**Cause.** A worker's heartbeat has a thread of its own, and the importer waited for every worker for as long as heartbeats came.

**Fix.** Once one worker has opened the input, the others have `--patience` to do so. The import then names the laggard and goes on without it. The first has ten times as long.

**Test.** `regressions/test_hung_mounts.py`.

**Cost.** A worker that is that much slower to open the input takes no part.
