# A new neighbor changed which old ones a past batch drew

**Status:** fixed

**Found by.** An independent review.

**How it showed.** After a login from a new device on day 100, batches as of day 50 held other ones of the account's old devices.

**Cause.** The client drew positions in the whole list as it is now, and only then left out the neighbors that were too new.

**Fix.** The server draws among the entries that were known by the batch's time, so a later entry changes no length.

**Test.** `regressions/test_dating.py::test_a_written_edge_without_a_time_changes_no_earlier_batch`.

**Cost.** See [what waits for the clock](../waiting.md#cost).
