# `--round` refused an amount that happened to be whole

**Status:** fixed

**Found by.** A tester, in the first form of the fix.

**How it showed.** 301 among decimals stopped an import to bfloat16.

**Cause.** Many programs print 301.0 so, and that counted as a code.

**Fix.** Where the input has no type for integers, one counts as a code only beyond 2^24.

**Test.** `regressions/test_imports_that_would_change_data.py`: `test_an_amount_that_happens_to_be_whole_is_rounded`.

**Cost.** Short codes in JSON are rounded to a 16-bit type, if `--round` is given.
