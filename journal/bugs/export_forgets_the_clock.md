# An export forgot the clock

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** After `shoal clock --move-to`, the restored graph answered for times whose edges it lacked, and refused the feed's next record.

**Cause.** The new graph's clock was the latest time in the tables.

**Fix.** `export.json` records the clock. An import starts from it, and an ingest of both tables moves the clock there at its end.

**Test.** `python/tests/regressions/test_backups.py`: `test_an_export_keeps_a_clock_that_was_moved`. Without the fix the clock is 1099 for 1170.

**Cost.** `export.json` has a new field, and must stay beside the tables.

**Review.** An independent review found that the fix lost data: an export in nanoseconds that was ingested into a graph in microseconds moved its clock a thousand times too far, and
emptied the window. The clock is now converted (`test_backups.py::test_an_exports_clock_is_converted_to_the_unit_of_the_graph`).
