# One edge with a wild time spoiled every export

**Status:** fixed

**Found by.** A tester.

**How it showed.** On a graph in seconds, an edge had a sane `known_at` and a time far below zero. No later export could be imported.

**Cause.** With `known_at`, no limit looked at the time. An export has seconds as milliseconds, which overflowed.

**Fix.** A write is refused if an export could not hold its time.

**Test.** `regressions/test_dating.py::test_a_time_that_no_export_can_hold_is_refused`.

**Cost.** None.
