# A loader resumed the state of other pairs or times

**Status:** fixed

**Found by.** A tester.

**How it showed.** The same payers with their payments in another order took the state, and the pass repeated some.

**Cause.** The state had a digest of the sources alone.

**Fix.** It also has one of both ends and the times. States from before lack it, and still load.

**Test.** `regressions/test_pyg_batches.py`.

**Cost.** None.
