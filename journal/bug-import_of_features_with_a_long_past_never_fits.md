# `import_features` needs memory for every version of its past

**Status:** open

**Found by.** A tester.

**How it showed.** 3 million versions of 20,000 nodes filled a server of 256 MiB, which imports the same table as part of a graph.

**Cause.** A hidden group is never sealed, so each version takes about 28 bytes of the index until the group is shown.

**Fix.** None yet. The command sends its rows in order of time, but the protocol asks for that only within a node. A row that ended in a step which was already sealed would be lost without a word. So the writer must first declare the order, and the catalog must enforce it.

**Test.** None.
