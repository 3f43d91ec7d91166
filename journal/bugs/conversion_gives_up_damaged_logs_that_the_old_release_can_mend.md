# The conversion gave up damaged logs that the old release could mend

**Status:** fixed

**Found by.** A tester, in the fix for one damaged log.

**How it showed.** With one stale member and two damaged logs, both were set aside, and the restore lost a write.

**Cause.** The first fix for one damaged log went ahead once any one server had converted.

**Fix.** It waits until all others have, or the catalog works without it.

**Test.** `test_two_damaged_logs_are_left_for_the_old_release`.

**Cost.** None.
