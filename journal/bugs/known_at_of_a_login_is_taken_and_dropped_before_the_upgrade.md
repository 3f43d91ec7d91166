# Before `shoal upgrade`, the `known_at` of an edge without a time was dropped

**Status:** fixed

**Found by.** A tester, before any release had it.

**How it showed.** Servers that still used format 12 acknowledged the edge, and every read of the past had it.

**Cause.** The gateway took the column whatever the format.

**Fix.** It refuses it before format 13.

**Test.** `test_old_replays.py`: `test_a_known_at_that_the_format_cannot_keep_is_refused`.

**Cost.** None.
