# A new row step changed what a pinned epoch answered

**Status:** fixed

**Found by.** A tester of long histories.

**How it showed.** A group was backfilled under version 11, with rows later than the last edge. After the upgrade, `set_row_step` changed which of those rows a pin gave.

**Cause.** A new step begins after the latest row, and version 11 did not record a backfill's latest.

**Fix.** Such a graph refuses a new step. Asking every partition for its latest row would allow it, but few graphs will ever need that.

**Test.** `test_rolling_upgrade.py::test_a_backfill_of_unknown_times_prevents_a_new_step`
