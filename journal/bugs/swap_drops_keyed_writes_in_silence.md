# A renewal lost the writes that had no bookmark

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** A plain `graph.write` after the export was in neither graph once the renewal was done, and every step had exited 0.

**Cause.** Only a sentence in docs/renewal.md guarded against it.

**Fix.** `export.json` names its graph, and `shoal import` tells the catalog which epoch it copied, with or without `--bookmarks`. The catalog keeps each graph's last epoch with a write that moved no bookmark (crates/catalog/src/renewals.rs). In the entry that would swap the two, it refuses if that is later than the export. It also refuses to drop the old graph if such a write came after the swap. `--force` overrides both. The check needs `export.json` to be given or to lie beside the edges.

**Test.** python/tests/regressions/test_outcomes.py::test_a_swap_that_would_lose_a_write_must_be_forced and test_a_drop_that_would_lose_a_write_since_the_swap_must_be_forced. Without the fix both commands succeeded.

**Cost.** Format version 10: new entries, and a section at the end of the catalog's snapshot. Before `shoal upgrade` nothing is checked, and the import says so. Whoever sends the missed writes again by hand needs `--force`.

**Review.** An independent review tried renewals from Python, with string ids, by links, by URL and by ingest. Four were not guarded: an export at a URL, an export from before a restore that used its epochs again, an export that was ingested into an empty graph of other origin, and an `--empty` graph before its ingest, which counted as a whole copy. All are now (python/tests/regressions/test_renewals.py). Data frames without `bookmarks=` and an export by 3343da7 do not say where they are from, and have [a fix of their own](swap_of_an_unrelated_import_drops_writes.md).
