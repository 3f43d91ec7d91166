# `/ready` stayed 200 without a catalog

**Status:** fixed

**Found by.** A tester.

**How it showed.** Two of three servers were killed. The third took no write, and said that it was ready.

**Cause.** Readiness asked only whether the member was still starting.

**Fix.** A server that has heard from no majority for ten seconds is not ready.

**Test.** `regressions/test_signals.py`.

**Cost.** A balancer that follows `/ready` then sends it no reads either.
