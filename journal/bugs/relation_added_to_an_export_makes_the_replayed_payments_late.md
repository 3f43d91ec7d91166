# A relation that was added to an export made the replayed payments late

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The import moved the clock to the new table's last edge, past the feeds.

**Cause.** The exported clock held only if the last edge was the very one that the export had recorded.

**Fix.** An export's clock always holds, with or without feeds, and later edges wait ahead of it. Frames with types now get that clock from `bookmarks=` too.

**Test.** `regressions/test_exports_and_ingests.py::test_what_was_added_to_an_export_waits_ahead_of_its_clock`.

**Cost.** Those edges are in memory until the clock passes them, and the limit on what writers may put ahead does not count them.
