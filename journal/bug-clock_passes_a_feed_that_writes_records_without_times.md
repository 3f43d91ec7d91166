# A feed that writes only records without times goes idle

**Status:** fixed

**Found by.** A tester of [what waits for the clock](waiting.md).

**How it showed.** A feed wrote a payment, and then only logins for longer than `idle_after`. Its next payment was late.

**Cause.** Only a write with a time counts as a feed's activity.

**Fix.** From format 14 on, every write with a record counts. One that only moves its bookmark does not.

**Cost.** A declared feed that keeps writing and never gives a time holds the clock, and in the end the others wait for it. We chose that since the error names the feed and nothing is lost, while a late record is late for good.

**Test.** `crates/catalog/tests/catalog/clock.rs`: `a_feed_is_not_idle_while_it_writes_records_without_times`.
