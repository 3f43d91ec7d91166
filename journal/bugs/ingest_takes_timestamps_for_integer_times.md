# An ingest wrote timestamps into a graph whose times are integers

**Status:** fixed

**Found by.** This was not recorded. It came to light during the work on related bugs.

**How it showed.** A file with timestamps was ingested into a graph that counts time in a unit of its own. Its edges got the number of microseconds since 1970,
and so moved the graph's clock far ahead. Python's `write` refuses such times.

**Cause.** If the graph had no unit, an ingest took one from the files, as an import does.

**Fix.** Only an import takes the unit from its files. An ingest refuses timestamps for such a graph.

**Test.** `python/tests/regressions/test_ingests.py::test_timestamps_are_not_ingested_into_a_graph_whose_times_are_integers`. Without the fix the ingest
succeeds.

**Cost.** None.

**Review.** An independent review ran the test, and read the paths for files of nodes and of edges, and for exports. It found no fault.
