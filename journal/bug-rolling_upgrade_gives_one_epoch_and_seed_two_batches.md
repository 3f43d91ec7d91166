# During an upgrade from format 11, one epoch and seed give two batches

**Status:** open

**Found by.** An independent review.

**How it showed.** For a neighbor that has an edge before its first row, new servers give zeros, and old ones that row.

**Cause.** Servers of format 11 ignore the request for zeros.

**Fix.** None has been built. Leaving the request out until `shoal upgrade` would make all servers give the row from the future. The client could ask when each node was created, and put in the zeros itself.

**Test.** Its script in `python/tests/known_bugs`, as an expected failure.
