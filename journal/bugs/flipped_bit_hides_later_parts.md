# One damaged record hid every later part in its file

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** Two servers held fifty writes. Each had a flipped bit in the header of a different record, and both lost all the records after it.

**Cause.** The reader stopped at the first record whose fields were wrong, since it could not know where the next began.

**Fix.** It searches the following bytes for the next record whose own checksum and whose part's checksum are both right. The format is as it was.

**Test.** `crates/server/tests/simulation/repairs.rs::a_damaged_record_hides_no_later_part`. Without the fix the replicas never get the writes.

**Cost.** A start searches the torn end of a file of parts, which is at most one group of writes.

**Review.** An independent review read the search for its edges (a torn end, a record across two windows, an unreadable sector) and played the script again. It
found nothing. A part whose record is damaged on every server that has it is still lost.
