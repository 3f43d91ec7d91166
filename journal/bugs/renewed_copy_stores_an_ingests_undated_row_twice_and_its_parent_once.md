# A copy stores a slower feed's undated row twice, and its parent once

**Status:** open

**Found by.** A tester.

**How it showed.** A slower feed ingested a new node's undated row into both graphs, and a faster one gave that node a later row. The copy ended with the older row, and the swap passed.

**Cause.** [The fix that stores such a row once](ingest_writes_a_new_nodes_row_again_over_another_feeds_later_one.md) takes no creation up to the import's latest time for the ingest's own. In a copy, that is the fastest feed's time at the export.

**Fix.** None was tried. The doubt is needed only for nodes that the import had. The earlier fix stays, since without it both graphs lose the later row.

**Test.** `known_bugs/3-times-and-feeds/renewed_copy_stores_an_ingests_undated_row_twice_and_its_parent_once.py`.

**Cost.** None.
