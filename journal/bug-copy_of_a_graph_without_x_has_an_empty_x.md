# The copy of a graph whose `x` was dropped has an empty `x`

**Status:** open

**Found by.** A tester.

**How it showed.** A default read gave no columns where the original raised, and `add_features("x")` was refused until the empty one was dropped.

**Cause.** An import gives every graph without types an `x`.

**Fix.** None has been tried.

**Test.** Its script in `python/tests/known_bugs`, as an expected failure.
