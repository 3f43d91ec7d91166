# A feed that went idle got every server killed

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Rows filled three servers of 1,600 MiB. One feed stopped, and the other wrote as far ahead as it might. When the clock jumped, the kernel killed all three, and again at their restarts.

**Cause.** The epoch that moves the clock appends all that was ahead of it, and was promised only the memory of its own parts. The rest was owed, which kept it from writes, but rows had it.

**Fix.** The follower asks for `Replica::cost_of_clock` before it applies such an epoch, which evicts rows first. The promise has a purpose of its own, `Due`, because that memory is already kept from writes: an ordinary promise
would count it twice, and a full server would never apply the epoch. Rows also leave room for the checkpoint of an epoch that is far larger than usual.
Keeping all that is owed from the rows was rejected, since it would evict them for as long as any feed leads.

**Test.** `python/tests/regressions/test_uneven_memory.py`: `test_rows_make_way_before_the_clock_jumps_over_what_a_feed_has_ahead`, which moves the clock itself and so does not depend on timing. `prices.rs` compares the price with real memory.

**Cost.** The jump waits for an eviction. What is owed now includes the passing memory of the jump, which is 192 bytes for each row that is ahead.
