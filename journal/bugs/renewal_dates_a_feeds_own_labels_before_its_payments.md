# A renewal dated a feed's own labels before its payments

**Status:** fixed

**Found by.** A tester.

**How it showed.** A declared feed wrote payments, and then a label without a time. In the copy it caught up before the other feed. The swap passed, and a batch as of the first payment then had the label.

**Cause.** The proof takes such a row to get the latest time given. It got the clock, which the other feed held back.

**Fix.** The row [gets the latest time](label_written_beside_a_slow_feed_leaks_into_the_past.md).

**Test.** `regressions/test_copies_of_waiting_records.py::test_a_feeds_own_label_gets_the_same_time_in_a_copy_where_another_feed_is_behind`.

**Cost.** None of its own.
