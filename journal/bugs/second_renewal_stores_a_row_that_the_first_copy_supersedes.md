# The copy of an earlier release's copy stores a row that its parent supersedes

**Status:** fixed, by a change of rule

**Found by.** A tester.

**How it showed.** An earlier release had renewed a graph with an added group and a node that was imported ahead of the clock. After a second renewal, that node's row for an earlier time was superseded in the live graph and stored in its copy. The swap passed. No row is lost in the copy.

**Cause.** [The import now takes such a node's zeros for no version](renewed_graph_leaves_out_rows_of_an_added_group.md). In an earlier release's copy they are one, and an export does not tell the two apart.

**At first.** None was built. Undoing that fix would lose rows again. The difference ends once the clock has passed the node.

**Fix.** The export gives no proof while it has such zeros: a first row after the clock, without a `row_time`, in a group that was imported from a table of its own. It says so, and the swap is refused. A group that was added keeps its proof, since its zeros are no version. The copy still differs, so a forced swap changes which rows are stored.

**Test.** `regressions/test_exports_and_ingests.py::test_zeros_that_may_bar_rows_before_a_node_exists_give_no_proof`.

**Cost.** A copy that this release has made of such a graph may lose the proof too, until its clock has passed those nodes.
