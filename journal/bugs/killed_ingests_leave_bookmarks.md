# Killed ingests left bookmarks that nothing deleted

**Status:** fixed

**Found by.** This was not recorded. It came to light during the work on related bugs.

**How it showed.** After some thirty kills, about twenty pages of an ingest's [order of files](two_ingests_jam_the_name.md) were left, and `--forget` did
not find them. A graph has room for 10,000 bookmarks.

**Cause.** A page has a random name, and was found only through the progress. A run that was killed just before or after it switched orders took the names with
it.

**Fix.** Before it switches orders or forgets, a run lists the input's pages. Once its write has committed, it deletes those that the new order lacks. No other
run can still switch to them, since its write expects the earlier progress.

**Test.** `python/tests/regressions/test_ingests.py::test_the_pages_that_a_killed_ingest_has_left_are_deleted`. Without the fix the page stays.

**Cost.** One listing of the bookmarks for each run that finds new files.

**Review.** An independent review ran four racing copies on three servers for 90 s, while 2,238 files arrived in random order, and killed 148 of 251 runs. Every record was written
once. Afterwards the graph had 75 bookmarks, where the order and the progress need 74, and `--forget` left none.
