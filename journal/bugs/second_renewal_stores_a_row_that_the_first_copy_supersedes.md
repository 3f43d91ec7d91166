# The copy of an earlier release's copy stores a row that its parent supersedes

**Status:** open

**Found by.** A tester.

**How it showed.** An earlier release had renewed a graph with an added group and a node that was imported ahead of the clock. After a second renewal, that node's row for an earlier time was superseded in the live graph and stored in its copy. The swap passed. No row is lost in the copy.

**Cause.** [The import now takes such a node's zeros for no version](renewed_graph_leaves_out_rows_of_an_added_group.md). In an earlier release's copy they are one, and an export does not tell the two apart.

**Fix.** None was built. Undoing that fix would lose rows again. The difference ends once the clock has passed the node.

**Test.** Its script in `python/tests/known_bugs/3-times-and-feeds`, as an expected failure.

**Cost.** None.
