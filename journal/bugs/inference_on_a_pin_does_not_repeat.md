# `inference` on a pin did not repeat

**Status:** fixed

**Found by.** A tester.

**How it showed.** A shuffled loader over a `Data` gave other outputs in every run.

**Cause.** It then drew single batches, whose seeds are random.

**Fix.** It always makes a loader of its own, in the order of the ids.

**Test.** `regressions/test_pyg_batches.py`.

**Cost.** None.
