# The link loader changed the attribute `batch` of a `Data`

**Status:** fixed

**Found by.** A tester.

**How it showed.** It came modulo the number of pairs.

**Cause.** That step ran after the user's attributes had been added.

**Fix.** It runs before.

**Test.** `regressions/test_pyg_batches.py`.

**Cost.** None.
