# The copy of a graph whose `x` was dropped had an empty `x`

**Status:** fixed

**Found by.** A tester.

**How it showed.** A default read gave no columns where the original raised, and `add_features("x")` was refused until the empty one was dropped.

**Cause.** An import gave every graph without types an `x`, and an export did not say that one had been dropped.

**Fix.** The export says so for each type, and the copy gets an `x` that is in none of its epochs. Leaving `x` out would not do, since a default read raises only if one was dropped.

**Test.** `regressions/test_proofs.py`: the two tests with `dropped_x` in their names.

**Cost.** None. The copy of an earlier export still has the empty `x`.
