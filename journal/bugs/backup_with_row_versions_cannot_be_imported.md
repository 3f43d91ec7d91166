# A backup with many versions of rows could not be imported

**Status:** fixed

**Found by.** An independent review.

**How it showed.** It was refused for memory, or at 4.2 billion rows.

**Cause.** The importer held a key for each row, and counted rows as nodes.

**Fix.** Rows are sorted and counted on disk (`partition/src/tally.rs`). Ranks and handles take as many bytes as the graph needs, which also lifts the limit of 2³² nodes. No graph that large was imported: unit tests start ranks near 2³², and `handles_go_on_past_32_bits` builds a partition whose handles pass it.

**Test.** `regressions/test_importer_limits.py`: `test_versions_of_rows_are_not_counted_as_nodes`.

**Cost.** 16 bytes of scratch disk for each row. The effect on speed was not measured.
