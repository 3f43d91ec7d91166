# A restore that did not fit killed every server, again at each start

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A graph with 900,000 new nodes ahead of its clock was restored into servers of 200 MiB that served another graph. The command succeeded, and the kernel killed the servers whenever they opened the replicas.

**Cause.** An upload's log and its waiting items were priced by their size on disk. A waiting node takes under 20 bytes there, and 192 in memory. What the replica would owe for them was not counted at all. A copy of a peer's checkpoint was priced in the same way.

**Fix.** Before it installs an upload or a copy, the server goes through those files, and adds up what they will take (`Manifest::needed_memory`). Having the restore send a figure would not have covered copies.

**Test.** `regressions/test_restored_graphs.py`: `test_what_waits_for_the_clock_must_fit`.

**Cost.** The log of an upload or a copy is decoded once more. That has not been timed.
