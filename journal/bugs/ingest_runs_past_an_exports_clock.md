# An ingest ran past an export's clock, and lost edges

**Status:** fixed

**Found by.** A tester of feeds and renewals.

**How it showed.** An export with a held clock was ingested into an empty graph. The clock went to the last record, and edges left the window in silence. Another export stopped at an edge before its node's first row, saying only that the node was unknown.

**Cause.** An ingest writes in order of time, and each write moves the clock.

**Fix.** It refuses the first kind before it writes anything, and says to import it. It goes by the records' times, so a graph with a window is guarded against earlier releases' exports too. For the second kind, the error says to import it or to go on with `--create-missing`.
Holding the clock with a feed of its own was rejected on paper: only so many edges may be ahead, and the clock would run on once that feed was removed.

**Test.** `regressions/test_copies_of_late_and_early_records.py`: `test_an_ingest_does_not_run_past_a_held_clock` and `test_an_ingest_says_how_to_pass_an_edge_before_its_node`.

**Cost.** Such an export could not be ingested until [the catalog held the clock](ingested_export_lacks_activity_feeds_and_horizon.md). With `--create-missing`, the node is created at its edge, with zeros until its first row.
