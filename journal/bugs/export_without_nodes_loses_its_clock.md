# The export of a graph without nodes was imported without its clock

**Status:** fixed

**Found by.** A tester of the latest fixes.

**How it showed.** All nodes had gone idle. The copy's clock was at its least value, so a late edge kept a time that the original would have raised.

**Cause.** `--empty` leaves the clock to the ingest that follows, and here none does.

**Fix.** An empty import keeps the clock of an export that has no rows.

**Test.** `python/tests/regressions/test_renewals.py::test_the_export_of_a_graph_whose_nodes_have_gone_keeps_its_clock`.

**Cost.** None.

**Review.** A tester who had not seen the fix tried integer and string ids, an ingest of the empty tables, and an export of the copy. The clock was kept each time.
