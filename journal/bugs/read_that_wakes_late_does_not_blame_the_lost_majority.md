# A read that woke too late did not blame the lost majority

**Status:** fixed

**Found by.** One run of CI, in `test_without_a_majority_every_call_ends_in_time_and_blames_the_servers[paused]`.

**How it showed.** With two servers of three paused, a read failed after its 3 s, "of which it waited 2.9ms for servers". It blamed one slow replica, and not the lack of a majority.

**Cause.** Small reads sleep while one of them, the scout, asks for a lost partition. One that woke with a moment left kept its earlier error only if it had become the scout. It also wakes if the scout turns to another partition.
That is by reading: it is the one way that we found to such a message, and the failure did not come again.

**Fix.** A try that began with under half of the read's time, and ran out of it, gives the error for which the read had slept.

**Test.** `a_read_that_wakes_too_late_for_another_try_blames_the_lost_partition` in `client/src/admission/vigils.rs`.

**Cost.** None.
