# An ingest of one table of a typed export swapped its columns

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Rows were stored by position in a graph with another order.

**Cause.** `export.json` was looked for only one folder up.

**Fix.** There is one way to find it, so the ingest is refused, as for an export without types.

**Test.** Only the review's script.

**Cost.** None.
