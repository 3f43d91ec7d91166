# Large writes took the scorer's room ahead of the clock

**Status:** fixed

**Found by.** An independent review.

**How it showed.** One feed was stopped, and another sent writes of 800,000 edges until it had to wait. The scorer could then write no payment, though it was promised half a million.

**Cause.** Both kinds of write were counted in one sum, and the last ordinary write may be of any size.

**Fix.** The clock counts what writes of high priority have ahead, and admits them while that is under half of the limit (`Room::Apart`).

**Test.** `a_large_write_of_another_feed_takes_none_of_the_room_of_scoring` in `crates/catalog/tests/catalog/clock.rs`.

**Cost.** A new field of the clock, from format level 3 on, with an entry for each time at which a scored write is ahead.
