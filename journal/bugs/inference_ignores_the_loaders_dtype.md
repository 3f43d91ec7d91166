# `inference` ignored the loader's `dtype`

**Status:** fixed

**Found by.** A tester.

**How it showed.** A model that was trained on widened rows failed inside PyTorch.

**Cause.** The rows were read without `dtype` or `timeout`.

**Fix.** Both are passed on.

**Test.** `regressions/test_pyg_batches.py`.

**Cost.** None.
