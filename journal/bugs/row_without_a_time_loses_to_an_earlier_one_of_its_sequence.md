# A row without a time can lose to an earlier row of its sequence

**Status:** fixed

**Found by.** A tester. It came with [another fix](row_without_a_time_is_superseded_by_an_imported_one.md), which we kept because that bug needed far less.

**How it showed.** A node was imported with a row at 50, ahead of the clock. A sequence gave it a row for 50, and then one without a time. It kept the first.

**Cause.** `Versions::follow_imported` looked only at the rows that waited before the epoch. The later row was stored at once, and the earlier one waited and then replaced it.

**Fix.** The row also waits behind a row of its own epoch that has the imported one's time. An earlier row than that is superseded, so nothing waits behind it, and all that waits is still within the catalog's limit.

**Test.** `regressions/test_dating.py`: `test_the_last_row_of_a_sequence_wins_behind_an_imported_one_that_is_ahead`.

**Cost.** None.
