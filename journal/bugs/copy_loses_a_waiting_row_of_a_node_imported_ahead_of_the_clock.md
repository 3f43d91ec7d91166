# A copy lost a waiting row of a node that was imported ahead of the clock

**Status:** fixed

**Found by.** A tester.

**How it showed.** The row was earlier than its node's imported time. It turned to zeros once the copy's clock had passed that time.

**Cause.** The import moved the group's stored zeros to the node's creation, and so past the row that waited.

**Fix.** Stored rows keep their times if a waiting row is earlier than the creation.

**Test.** `regressions/test_proofs.py`: `test_a_row_that_waits_before_its_imported_node_exists_is_kept`.

**Cost.** None.
