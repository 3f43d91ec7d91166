# A write without times could wait for good in a copy

**Status:** fixed

**Found by.** A reviewer, by reading.

**How it showed.** Only in a test of the catalog. A copy with feeds got only rows without times, from a writer that was no feed. They filled the room ahead of the clock, and all further ones were refused.

**Cause.** No feed of a copy goes idle before the copy's first write, and only a write with a time counted as that.

**Fix.** From format 14 on, so does any write that has to wait. Counting every write was rejected: one label before a swap would start `idle_after` for feeds that have not moved over yet.

**Test.** `crates/catalog/tests/catalog/clock.rs`: `a_write_without_times_does_not_wait_for_good_in_a_copy`.

**Cost.** None.
