# `import_features` needed memory for every version of its past

**Status:** fixed

**Found by.** A tester.

**How it showed.** 3 million versions of 20,000 nodes filled a server of 256 MiB, which imports the same table as part of a graph.

**Cause.** A hidden group was never sealed, since the protocol asked for order only within a node, and a row that ended in a sealed step would have been lost. Sealing alone would not have helped:
each retained epoch also kept its newest versions in the index, though nobody can read a hidden group. And the command gave up at the first refusal.

**Fix.** The command declares that it writes in order of time, and from format 13 the catalog refuses a write that goes back (`Catalog::check_backfill`). Replicas seal such a group up to the last step that they have seen,
and keep nothing for the epochs in which it is hidden (`Manifest::kept_by`). The command sends a refused write again for as long as its `--patience`.

**Test.** `test_passing_shortages.py::test_import_features_takes_a_past_whose_index_would_not_fit`. The test of a backfill in `cli/tests/promises/tables.rs` covers the refusal.

**Cost.** A group has one more field, and a backfill's commit two more times. Before `shoal upgrade` the past still needs the memory. So does any part of it that is later than the graph's clock.
