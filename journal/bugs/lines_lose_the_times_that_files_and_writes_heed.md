# Lines lost times that files and writes heed

**Status:** fixed

**Found by.** A tester.

**How it showed.** An export's removed edge came back when it was piped in as JSON, and a row's `row_known_at` was ignored.

**Cause.** Only files looked for `shoal_removed_at`, and nothing for `row_known_at`.

**Fix.** Files and lines refuse both.

**Test.** `regressions/test_ways_of_removing.py`: `test_a_time_that_an_ingest_cannot_heed_is_refused`.

**Cost.** None.
