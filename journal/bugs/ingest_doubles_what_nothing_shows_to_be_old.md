# An ingest writes old edges again if nothing shows that they are old

**Status:** shown impossible

**Found by.** An independent review.

**How it showed.** Edges have neither times nor ids. Part of a deleted file returns among new edges, or a file returns after over 2,048 later deletions. Or a file returns under a name that a run has found free, with every edge corrected.

**Cause.** Two edges may be equal by right, and a free name may be used again.

**Fix.** None is possible without refusing healthy feeds. A file with a few old payments among new ones has the very bytes of a file with second payments between the same accounts, which must be written. A correction that leaves nothing of a file has the bytes of a new file.
To know every forgotten file would take memory without a bound. Edges with ids or times are looked up in the graph, which forgets nothing within its window.
Every edge with an id and a time is looked up at that time, a thousand in each read. One that was late when it was first written lies elsewhere in its list, and one without a time anywhere. Only a sample of those is looked for, since reading every such list whole would read most of the graph in each run. Refusing to forget a deletion would stop every feed that deletes its files.

**Test.** `regressions/test_changing_folders.py`: `test_a_few_bare_edges_that_return_among_new_ones_are_refused` and `test_a_correction_that_leaves_nothing_of_a_file_is_refused` are expected failures.

**Cost.** None.
