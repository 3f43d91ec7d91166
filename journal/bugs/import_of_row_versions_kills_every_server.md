# An import with many versions of rows was admitted, and killed every server for good

**Status:** fixed

**Found by.** A tester of the servers.

**How it showed.** The tester imported 70,000 nodes with 130 versions each into three servers of 300 MiB, which served a small graph. The import was committed, and the kernel killed all three as they opened it, on every try.

**Cause.** The estimate that admits imports, moves and copies counted the files of rows as no memory. But the index of their versions cannot leave memory.

**Fix.** A manifest gives the number of versions, and so the least that the index can take. That is asked for before any file is sent. Each node's array is rounded up to a power of two, which only the keys can tell.
So once the files have arrived, and before they are installed, the server counts them and asks again (`Manifest::footprint`). It reports an upload for the commit only while that much fits.
An import beside another graph, and a move, must also leave room for the next doubling of the arrays, or the other replicas would take no more writes. A copy that replaces an open replica may use what that one owed.

**Test.** `python/tests/regressions/test_row_versions.py` has an import and a copy that fit by their manifests and not by their keys, and an import that fits.

**Cost.** The keys are read once more for each upload or copy that has older versions. A replica that is too large by less than half is refused only after it has been sent. No format changes.

**Considered.** Asking for twice the least would need no count, but would refuse graphs that fit. The exact figure in the manifest would change its format, and older manifests would still lack it.

**Review.** A tester who had not seen the fix read it, reran the first script, whose import was refused, and saw both tests fail with the programs from before the fix. Wiped servers got all their replicas back at close to the least limit at which their peers were healthy,
though one was then full, as the review of [the pruning](expiring_row_versions_kills_every_replica.md) explains. Moves were only read, and not run.
