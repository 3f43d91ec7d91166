# The status was healthy just after a member had lost its disk

**Status:** fixed

**Found by.** A test of the import, once its folders were in memory.

**How it showed.** One of three servers was wiped and started again. The status was healthy at once, so the test wiped the next, 90 ms after the first. The catalog had then lost two of its three disks, and stopped.

**Cause.** The leader takes a seat for sound until it has been silent for 800 ms, and the status matched that seat with the new process at the same address. That process had no seat yet, which is no problem for a server that is not a member.

**Fix.** Each server reports whether it has a vote itself, and a member without one is not healthy.

**Test.** crates/cli/tests/cli/import.rs, `partitions_lost_with_disks_before_the_commit_are_sent_again`. With its folders in memory and without the fix, three loops of twelve runs each had a failure.

**Cost.** None was measured.
