# A round's only call was never hedged while bytes came

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** With one server behind a link of 10 Mbit/s, a new client's read ran into its timeout.

**Cause.** A call that crawled was judged only against the other calls of its round.

**Fix.** Until some call of a round has ended, a call is also late if it has used a greater share of its time than it has done of its work, and at least a
third. A step before the last has half of the read's remaining time.

**Test.** `crates/scheduler/tests/stragglers.rs::a_lone_call_that_would_miss_the_deadline_is_hedged`. Without the fix the read times out.

**Cost.** If the client's own link is the slow one, a read that was on course to miss its deadline now fetches some bytes twice.

**Review.** An independent review ran the original script again, and saw the test fail with only this fix taken out. It tried no other variant.
