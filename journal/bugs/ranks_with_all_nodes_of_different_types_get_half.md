# Ranks with all nodes of different types each got half

**Status:** fixed

**Found by.** A tester.

**How it showed.** Two loaders over different types were taken for one.

**Cause.** Both described their inputs as "all nodes".

**Fix.** The description names the type.

**Test.** `regressions/test_mismatched_ranks.py`.

**Cost.** None.
