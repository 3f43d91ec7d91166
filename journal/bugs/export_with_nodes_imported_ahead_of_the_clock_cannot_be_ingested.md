# An export with nodes that were imported ahead of the clock cannot be ingested whole

**Status:** fixed, by a change of rule

**Found by.** An independent review.

**How it showed.** If the graph has a window, the ingest refuses such an export before it writes anything. If such a node has been given an edge from before its first row, the ingest stops there unless it has `--create-missing`, and the copy then gets no proof. Both messages say to import the export, which loses nothing.

**Cause.** Only an import can store a row that is later than the clock without moving it, or leave a node with an edge from before its creation. A write moves the clock, and brings the creation forward.

**At first.** None was built. Each of these was rejected on paper. [A feed of the ingest's own](ingest_runs_past_an_exports_clock.md) would hold the clock only until it was removed. The rows would also wait, so that earlier rows got in before them, which the original supersedes. A backfill moves no clock, but creates no node. What is left is a new kind of write that does what the import already does.

**Fix.** Only an import makes a graph of an export. [The decision](../ingest-by-rule.md) has the reasons.

**Test.** `regressions/test_exports_and_ingests.py::test_a_graph_that_no_writes_could_give_is_copied_with_the_proof`.

**Cost.** None.
