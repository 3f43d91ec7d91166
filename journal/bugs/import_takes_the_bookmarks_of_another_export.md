# An import took the bookmarks of another export than its tables

**Status:** fixed

**Found by.** A tester of the clients suspected it, and a test confirmed it.

**How it showed.** Monday's tables were imported with Tuesday's `export.json` as `--bookmarks`. The import succeeded, with bookmarks that made the feeds skip a day's
records.

**Cause.** Nothing compared the two.

**Fix.** If the edges are an export's, the bookmarks must be of the same history and epoch.

**Test.** `test_renewals.py::test_the_tables_of_one_export_are_not_given_the_bookmarks_of_another`.

**Cost.** None.

**Review.** A tester who had not seen the fix gave the edges in seven ways, among them by links, by relative paths and as an edited copy, and another export's bookmarks
were refused each time. The export's own are accepted, also from a copy of its folder. Only the edges are compared, so Monday's `nodes` still pass with Tuesday's
bookmarks if the edges are Tuesday's or lie in another folder.

The nodes of one export are now refused with the edges of another.
