# The checker called a slow last read a lost write

**Status:** fixed

**Found by.** An independent review.

**How it showed.** With `--slack 10s` and all servers paused for 4 s at the end, it printed `BROKEN 1. Durable`.

**Cause.** The slack did not reach the calls' timeouts, nor the wait for healing.

**Fix.** A read that is owed an answer and has used up its timeout is made again while the slack lasts, and its last try is judged as before. A write that touches no lost partition may time out if it is acknowledged within the slack. Healing gets the slack too. With no slack nothing is repeated or excused.

Adding the slack to the timeouts was rejected. An outage lasts 8 s, so no call would begin and fail within one, and the checks of refusals would see nothing. 

The slack now hides a read that waits for a short fault's end. At first `make faults-quick` only gained two more kinds of fault, and the review of this change did not accept that as equally strict. It now plays every test of `faults.rs` again, with eight cores for each, and fails if any timeout was excused.

**Test.** `a_read_that_timed_out_is_excused_only_by_slack_and_another_try` in `tools/check/tests/judge.rs`.

**Cost.** In the crowded pool of `make test`, an owed read has about 12 s in place of 3. CI takes some minutes longer to hold it to 3.
