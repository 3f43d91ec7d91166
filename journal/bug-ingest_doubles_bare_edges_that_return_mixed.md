# An ingest writes old edges again if too little shows that they are old

**Status:** open

**Found by.** An independent review.

**How it showed.** Finished files are deleted, and their edges come back among new ones, which the documents forbid. Or a file returns after over 2,048 later deletions.

**Cause.** A feed remembers a bounded amount of each file, and two edges may be equal by right.

**Fix.** It is fixed for edges with ids or times, as far as samples reach: new files are searched for old samples, and their own samples are looked up in the graph. Edges with neither, once mixed with new ones, cannot be told from a second payment between the same accounts. A few old edges in a file of mostly new ones may also pass. See [files by content](files-by-content.md).

**Test.** `regressions/test_changing_folders.py`: `test_a_file_that_returns_after_it_is_forgotten_is_refused`. `test_bare_edges_that_return_among_new_ones_are_refused` is an expected failure.

**Cost.** Up to 1,024 small reads a run.
