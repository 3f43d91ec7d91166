# A copy keeps a node that goes idle in a gap

**Status:** open

**Found by.** Reading the design of [gaps](gaps.md).

**How it showed.** A graph was exported after a fast feed had named a node across a gap, and before the window had passed the gap's start. The original then began the node again, and the copy kept its row.

**Cause.** An export has only the time at which each node was last active.

**What is left.** An export must hold each node's open gaps with their first rows, and the importer must write them as a file of gaps. Rows are sorted as records of one width, so that needs a table of its own. It has not been tried.

**Test.** `python/tests/known_bugs/3-times-and-feeds`, as an expected failure.
