# A row without a time can lose to an earlier row of its sequence

**Status:** open

**Found by.** A tester. It came with [another fix](bug-row_without_a_time_is_superseded_by_an_imported_one.md), which we kept because that bug needed far less.

**How it showed.** A node was imported with a row at 50, ahead of the clock. A sequence gave it a row for 50, and then one without a time. It kept the first.

**Cause.** `Versions::follow_imported` looks only at the rows that waited before the epoch. The later row is stored at once, and the earlier one waits and then replaces it.

**Fix.** None yet. The row should also wait behind the rows of its own epoch.

**Test.** Its script in `python/tests/known_bugs/3-times-and-feeds`, as an expected failure.

**Cost.** None.
