# An export that was written again in another unit lost its window

**Status:** fixed

**Found by.** A tester of the fixes.

**How it showed.** With Spark's timestamps, a window of 30 days became 2.6 seconds, and the import kept 1 of 19 edges.

**Cause.** The graph took the column's unit, and the export's rules are numbers in its own.

**Fix.** An export keeps its unit, unless `--time-unit` is given.

**Test.** `regressions/test_edited_exports.py`: `test_timestamps_in_another_unit_leave_the_window_as_long`.

**Cost.** Finer times that were added to it need `--time-unit` or `--round`.
