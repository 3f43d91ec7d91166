# An export's nodes that were ingested after its edges replaced a feed's rows

**Status:** fixed

**Found by.** A tester of the latest fixes.

**How it showed.** An export's edges were ingested first, with `--create-missing`. That set the bookmarks, so a feed was accepted, and the export's nodes then replaced
its rows.

**Cause.** The bookmarks [are set with the edges](export_ingested_table_by_table_loses_its_bookmarks.md).

**Fix.** While a graph awaits its bookmarks, its edges are ingested without `--create-missing`, and so need their nodes.

**Test.** `python/tests/regressions/test_renewals.py::test_an_export_that_is_ingested_table_by_table_brings_its_bookmarks`.

**Cost.** None.

**Review.** A tester who had not seen the fix reran the script, and edges that come first are refused.
But as first written, the fix also refused edges with `--create-missing` that come after their nodes, which worked before, and told the user to begin with the nodes.
That is [fixed](edges_of_an_export_are_refused_after_its_nodes.md).
