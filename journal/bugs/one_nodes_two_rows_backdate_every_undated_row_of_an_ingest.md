# One node's two rows moved back every row without a time in an ingest

**Status:** fixed

**Found by.** A tester.

**How it showed.** A read from before an account's payment got the features that reflect it.

**Cause.** If any node had rows with and without a time, the whole run counted as a history.

**Fix.** That is decided for each node (`cli/src/ingest/oldest.rs`). The order then depends on all of the run's files of nodes, so none of those counts as finished until the run is.

**Test.** `regressions/test_dating.py`: `test_one_nodes_history_moves_back_no_other_nodes_row`.
