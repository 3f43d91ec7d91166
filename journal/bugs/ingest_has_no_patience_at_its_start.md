# An ingest had no patience at its start

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** It gave up after five seconds if the cluster was away when it began.

**Cause.** Connecting was the one call outside the retries.

**Fix.** Every call of an ingest, and an export's first calls, go through `patiently` (`cli/src/patience.rs`).

**Test.** `python/tests/regressions/test_backups.py`: `test_an_ingest_waits_for_a_cluster_that_is_away_at_its_start`. Without the fix the ingest fails.

**Cost.** With a wrong address the command prints its error and tries again until `--patience` has passed.

**Review.** An independent review read the change and ran its test again, and found nothing. It wrote no variant of its own.
