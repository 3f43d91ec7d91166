# The copy of an export leaves out late rows that the original takes

**Status:** open

**Found by.** A tester of feeds and renewals.

**How it showed.** A feed's rows ran 20 behind its edges. On the copy its next rows were superseded, the swap passed, and the node's newest row went back.

**Cause.** A row is judged by the latest `row_time` that its node was given, its bar (`graph/src/row_times.rs`). An export has only when each row became known, so the copy takes that for the bar. The bookmark moves all the same.

**What is fixed.** `shoal swap` compares the rows (`cli/src/stale_rows.rs`), and refuses if a node would go back to its exported row. It names the nodes.

**What is open.** The copy still leaves the row out, and says so in `ack.superseded`. If the node then gets a row that is taken, the swap passes without the version between.
A restore has no swap to check it. Groups whose type or width differs are not compared, nor are rows that the old graph takes during the comparison.

| option | why, or why not |
| --- | --- |
| Export the bars, and import them. | This is the whole fix. It needs a read that returns them, a column, and a place in the import's upload and segments. |
| Give an export's rows no bar. | A backfill would then overwrite current features in the copy. |
| Export a row under its `row_time`. | Reads as of a time would see it before it was known. |
| **Compare at the swap.** | It changes no format. |

**Test.** `regressions/test_copies_of_late_and_early_records.py`: `test_a_swap_does_not_take_a_row_back`. The rest is `known_bugs/1-lost-data/copy_leaves_out_late_rows.py`.

**Cost.** The swap of a graph with times reads every version of every row in both graphs, and holds two digests for each node that was written since the export. It was not measured.
