# PyG's loader failed after a long pause

**Status:** fixed

**Found by.** A tester.

**How it showed.** With `filter_per_worker=False`, a queued sample's epoch expired before its rows were read.

**Cause.** Only samples older than the trainer's last read were made again.

**Fix.** So is one whose epoch has expired.

**Test.** `regressions/test_pyg_batches.py`.

**Cost.** None.
