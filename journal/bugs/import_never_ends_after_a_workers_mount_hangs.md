# An import never ended after a worker's mount hung

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The other workers repeated its tasks, and the graph was committed. The command then never returned.

**Cause.** It waited without a limit for each worker to end, and that one was waiting for its task.

**Fix.** Workers have 15 seconds to end. The importer then closes their connections, and each server kills its worker and later deletes the files.

**Test.** `regressions/test_hung_mounts.py`.

**Cost.** A worker that takes longer to delete its files leaves the rest for ten minutes.
