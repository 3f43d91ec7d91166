# `inference` after a resume gave only the last nodes

**Status:** fixed

**Found by.** A tester.

**How it showed.** Row 0 was another node's output.

**Cause.** It looped over the user's loader, from its loaded place.

**Fix.** It always makes a loader of its own.

**Test.** `regressions/test_pyg_batches.py`.

**Cost.** None.
