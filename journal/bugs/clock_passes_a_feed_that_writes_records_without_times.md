# A feed that writes only records without times goes idle

**Status:** fixed

**Found by.** A tester of [what waits for the clock](../waiting.md).

**How it showed.** A feed wrote a payment, and then only logins for longer than `idle_after`. Its next payment was late.

**Cause.** Only a write with a time counts as a feed's activity.

**Fix.** From format 14 on, every write with a record counts. One that only moves its bookmark does not.

At first that held for a feed that had never given a time too. A tester showed that a feed of logins alone then stopped the payments for good, so such a feed [may still go idle](clock_passes_a_feed_that_begins_with_rows_without_times.md).

**Cost.** A feed that has given a time, and then keeps writing without any, holds the clock. In the end the others wait for it, with an error that names it.

**Test.** `crates/catalog/tests/catalog/clock.rs`: `a_feed_is_not_idle_while_it_writes_records_without_times`.
