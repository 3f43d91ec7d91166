# A feed that begins with rows without times goes idle

**Status:** fixed

**Found by.** A tester.

**How it showed.** A feed sent its accounts for longer than `idle_after`, and its payments were then late.

**Cause.** A feed that had never given a time held nothing back after `idle_after`.

**Fix.** From format 14 on, such a feed's rows keep it active for as long as there is room ahead of the clock. Once that has run out, they no longer count until it gives a time.
An export says so too. At first it did not, and a tester showed that the feed then held the copy's clock again (`a_copy_knows_that_a_feeds_rows_no_longer_count`).

| option | why, or why not |
| --- | --- |
| Count every write. | *Built and undone.* A feed of logins alone stopped the clock and the other feeds for good (`feed_without_times_stops_the_clock_and_the_other_feeds_for_ever`). |
| Take the feed to the time that its records get. | That is the fastest feed's, so its payments are late at once. |
| Count every write while there is room. | A feed of logins alone is common, and would stop the clock for up to 65,536 writes. |
| **Count rows while there is room.** | It covers a feed that sends its nodes first, and no other feed ever waits for it more than a moment. |

**What was left.** The clock still passed a feed that began with edges without times. No rule could cover that: up to its first time, such a feed makes the same writes as one that will never give any.

**Second fix.** From format 15 on, a graph with feeds [takes no record without a time](../time-rules.md). The first fix remains only to replay the logs of format 14.

**Test.** `crates/catalog/tests/catalog/clock.rs`: `a_graph_with_feeds_takes_no_record_without_a_time`, and the test of that name in `regressions/test_dating.py`.

**Cost.** Such feeds must give times.
