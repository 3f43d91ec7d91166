# `inference` used rows that had been replaced

**Status:** fixed

**Found by.** An independent review.

**How it showed.** With a `Data`, it disagreed with the model on the loader's own batches.

**Cause.** It passed on `data.x`.

**Fix.** Whenever the loader fetches `x`, it reads rows and edges from one snapshot.

**Test.** `regressions/test_pyg_batches.py`.

**Cost.** None.
