# The index of versions kept the memory of its peak

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** After a burst of rewrites had expired, a graph of 9 MiB held 299, and writes were refused until a restart.

**Cause.** A freed array of versions could be used again only for a history of the same size, and its memory never went back to the kernel. The queues of unsaved and replaced
versions, and the checksums of the rows in memory, also stayed at their peaks.

**Fix.** The index's memory is divided into chunks of 2 MiB (`graph/src/rows/heap.rs`). Once an eighth of it is free, compaction moves the arrays out of the sparsest chunks, at most a sixteenth of the
whole at a time. A chunk goes back to the kernel when the last reader has left it. The queues and the checksums shrink too.
The test found a sibling: in a graph with times that had no clock yet, replaced rows were never pruned. They are now.

**Test.** The script had stopped showing the bug. Since [the budget](../budget.md), writes are refused for what the arrays *will* take when they double, and that debt ends when the versions expire. So
one small write fitted again although nothing had been given back. Two stricter tests measure the memory itself. `crates/graph/tests/graph/reclaiming.rs::the_index_gives_back_the_memory_of_expired_versions`
also reads a pinned epoch while the arrays move. `python/tests/regressions/test_reclaiming.py::test_the_memory_of_expired_versions_goes_back_to_the_kernel` asks the kernel. Without the fix the memory never fell in either.
The pytest's first form timed out once on an overloaded machine, and seven more runs did not repeat that. Its margin was less than what the rows alone may keep until they are packed, a minute later, so its sizes were changed.

**Cost.** Each step of packing scans one word for each node, and copies the histories that it moves. No format changes.

**Review.** An independent review ran both forms of the pytest and recorded the server's memory. In the first form it fell from 900 MiB to 140 within half a minute, stayed there until the rows were packed at about 60 s, and ended at 6.
The test allowed 150 MiB and 60 s, so the timeout came from its margin and hid no fault. In the present form the memory falls to 20 MiB, against a bound of 100, and the release before the fix stays at 226. The two tests are stricter than the script, which only asked whether one small write fits.
