# A slower feed that created a node sooner replaced its backfilled row

**Status:** fixed

**Found by.** Reading the code, before a release had it.

**How it showed.** A node's creation waited for the time 100, and `import_features` gave it a row of that time. A slower feed's row of the time 20 would then have become the current one.

**Cause.** That row counted as the node's first, and a first row is never superseded.

**Fix.** A creation brings no first row to a group in which its node has stored rows (`graph/src/replica/versions.rs`).

**Test.** `regressions/test_copies_of_waiting_records.py::test_a_slower_feed_replaces_no_imported_feature_of_a_node_that_it_creates_sooner`.

**Cost.** None.
