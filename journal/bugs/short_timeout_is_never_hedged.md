# Reads with a short timeout were never hedged

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** With one of three servers paused, 70% of reads with a timeout of 50 ms failed.

**Cause.** The wait before a hedge, of 100 ms at first, took no account of the deadline.

**Fix.** A call is late after a quarter of its read's time at the latest.

**Test.** `crates/scheduler/tests/stragglers.rs::a_silent_replica_is_hedged_however_short_the_timeout`. Without the fix the read times out.

**Cost.** Reads with timeouts under four seconds may hedge sooner. The default timeout is not affected.

**Review.** An independent review ran the original script again, and saw the test fail with only this fix taken out. It tried no other variant.
