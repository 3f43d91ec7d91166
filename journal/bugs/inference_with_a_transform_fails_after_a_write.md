# `inference` with a transform failed after a write

**Status:** fixed

**Found by.** A tester, in the fixes of `inference`.

**How it showed.** It said that the `Data` and the graph were not the same.

**Cause.** Its own loader compared them again.

**Fix.** It takes over the `Data` that the user's loader has compared.

**Test.** `regressions/test_pyg_batches.py`.

**Cost.** None.
