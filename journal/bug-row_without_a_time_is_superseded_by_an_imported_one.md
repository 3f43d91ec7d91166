# A row without a time is superseded by an imported one that is ahead of the clock

**Status:** open

**Found by.** A tester of [what waits for the clock](waiting.md).

**How it showed.** The last edge had the time 10, and an imported row the time 50. A write without `row_time` got 10, and was left out and counted.

**Cause.** The latest time that a graph has been given leaves out imported rows.

**What is left.** Counting them would let one wrong time in an import hide every later label from reads as of a time. The row could instead follow only its own node's.

**Test.** `python/tests/known_bugs/3-times-and-feeds`, as an expected failure.
