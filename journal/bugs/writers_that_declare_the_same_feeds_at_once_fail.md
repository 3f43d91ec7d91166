# Writers that declared the same feeds at once failed

**Status:** fixed

**Found by.** A tester, in the fix for late changes.

**How it showed.** 130 of 200 identical calls of `set_feeds` ran out of time.

**Cause.** The fix for late changes let each call outdate all the others, so one won in each round.

**Fix.** A call that asks for just what the last one did is never outdated.

**Test.** `catalog/tests/catalog/late_changes.rs`.

**Cost.** None.
