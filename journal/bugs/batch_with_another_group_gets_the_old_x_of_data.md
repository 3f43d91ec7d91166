# A batch with another group got the old `x` of its `Data`

**Status:** fixed

**Found by.** A tester.

**How it showed.** `features=["risk"]` gave an `x` that its epoch did not hold.

**Cause.** Every attribute that the batch lacked was copied.

**Fix.** Such a batch has no `x`. With `features=False` it still gets that of the `Data`, since nothing is mixed then.

**Test.** `regressions/test_pyg_batches.py`.

**Cost.** None.
