# An export's edges were refused with `--create-missing`, even after its nodes

**Status:** fixed

**Found by.** A tester of the latest fixes.

**How it showed.** The error said to begin with the nodes, which the user had just done.

**Cause.** [A fix](nodes_ingested_after_edges_undo_a_feeds_rows.md) refused the option without knowing whether the nodes were in.

**Fix.** The option is left out for those edges, since an export has all their nodes. Edges that come first then stop at their first unknown node.

**Test.** `python/tests/regressions/test_renewals.py::test_an_export_that_is_ingested_table_by_table_brings_its_bookmarks`.

**Cost.** None.

**Review.** A tester who had not seen the fix reran the first script, which passed, and tried the edges and a feed before the nodes, which were refused.
After the nodes, the edges went in, and the feed wrote nothing twice.
