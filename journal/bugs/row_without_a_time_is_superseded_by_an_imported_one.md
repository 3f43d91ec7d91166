# A row without a time is superseded by an imported one that is ahead of the clock

**Status:** fixed

**Found by.** A tester of [what waits for the clock](../waiting.md).

**How it showed.** The last edge had the time 10, and an imported row the time 50. A write without `row_time` got 10, and was left out and counted.

**Cause.** The latest time that a graph has been given leaves out imported rows.

**Fix.** From format 14 on, such a row is known no earlier than its own node's newest stored row in that group (`graph/src/replica/versions.rs`). Counting all imported rows in the graph's latest time was rejected,
since one wrong time in an import would hide every later label. A row that its write's edges date is still superseded, as one with that `row_time` is.

**Test.** `regressions/test_dating.py`: `test_a_row_without_a_time_follows_an_imported_one_that_is_ahead`.

**What failed.** At first the row waited for the clock, outside the catalog's limit, and a tester filled a server's memory so. It is now stored at once, since no row can get in before it.
