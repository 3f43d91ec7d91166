# An ingest writes old edges again if they have neither times nor ids, and return among new ones

**Status:** open

**Found by.** An independent review.

**How it showed.** Finished files are deleted, and their edges come back among new ones, which the documents forbid. Or such a file returns after over 2,048 later deletions. The same happens to any file whose every edge was corrected while a run found its name free.

**Cause.** Two edges may be equal by right.

**Fix.** None is possible for mixed edges. A file with an old payment among new ones has the very bytes of a file with a second payment between the same accounts, which must be written. To know a forgotten file would take memory without a bound. Edges with ids or times are looked up in the graph, which forgets nothing within its window. See [files by content](files-by-content.md).

**Test.** `regressions/test_changing_folders.py`: `test_bare_edges_that_return_among_new_ones_are_refused` and `test_a_file_that_is_corrected_while_it_is_away_is_refused` are expected failures.

**Cost.** None.
