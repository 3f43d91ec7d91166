# A backfill replaced a current row that had no time

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Last month's row replaced one that a consumer had written without `row_time`.

**Cause.** Only a `row_time` kept older rows out.

**Fix.** From format level 3 on, a row without one counts as given the time from which it holds. Rows that were stored before keep their rule. So does the undated row that an ingest puts before its node's dated ones, which would otherwise have kept those out: the sequence says `undated_rows_are_oldest`.

**Test.** `regressions/test_backfills_and_lateness.py`: `test_a_backfill_leaves_a_current_row_that_had_no_time`, `test_an_ingests_undated_row_is_still_older_than_its_dated_ones`.

**Cost.** A part has one more field. An earlier release's ingest does not send that flag, and reports such dated rows as left out.
