# A writer could set the bookmarks on which a swap relies

**Status:** fixed

**Found by.** A reading of the code.

**How it showed.** With only the write token, a client gave an empty graph another graph's origin, and the mark of its writes.

**Cause.** The proof is kept in bookmarks, and any writer could move any bookmark.

**Fix.** A server takes a move of such a bookmark only with the admin right. The one in which an ingest notes that it has passed its parent stays open to writers, since it speaks only for that ingest's own records.

**Test.** `regressions/test_security.py`: `test_only_an_operator_can_give_a_graph_the_proof_for_a_swap`.

**Cost.** The ingest of an export gives the proof only with the admin token. With the write token it loads everything, and says so.
