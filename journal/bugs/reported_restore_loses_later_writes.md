# Servers without a majority followed a restore, and lost the writes that came after it

**Status:** fixed

**Found by.** This was not recorded. It came to light during the work on related bugs.

**How it showed.** One of three servers was restored while the others were paused, and the command reported it. The other two went on and acknowledged ten writes, and were then stopped. When they started
again they heard of the restore before they had a majority, and followed it. The writes were left only under `lost-*`.

**Cause.** A server could not tell writes that came after the restore from those before it, which the command has told the operator to send again.

**Fix.** Each server notes when it last saw a new epoch, in the file `last-write`, and a restore's terms say when it was made and which servers it reached (`server/src/restore/last_write.rs`). Both use the clock that counts
from the machine's start, so only ages are compared. A server rejects a restore that lacks some of its writes, unless they are known to be older, or the restore had reached a majority of the members.

**Test.** python/tests/regressions/test_restore_interrupted.py::test_writes_after_a_reported_restore_are_kept_by_servers_without_a_majority. Without the fix the cluster ends in the restored history.
`test_a_majority_that_stopped_before_a_reported_restore_follows_it` guards the other side.

**Cost.** One small write without a sync, at most five times a second, while graphs are written. After a reboot the age is unknown. So a server that returns with more writes than a restore of a minority had does not
follow it, even if they were older: an unused restore is then given up, and otherwise the operator chooses. The catalog's file `end` has grown by a time, and a restore has one more step.

**Review.** An independent review found three gaps on real servers, and fixed them. Each has a test in the same file that fails without its fix.

- Members that died before they had noted their only later write followed the restore, since they took the age of an earlier write. A member now records in the file `end` when its log last grew, before it
  acknowledges the entries, and writes that the note lacks get that age (`test_a_write_after_a_restore_is_kept_by_servers_that_died_before_they_noted_it`).
- A server that had not yet heard of the restored cluster's first write gave the restore up as unused. A majority of the restored members is now held and asked first, including those that the old servers never knew
  (`test_a_server_that_lags_does_not_give_up_a_restore_that_has_just_taken_a_write`). So a restore stays until such a majority answers.
- Servers that had decided to give a restore up, and whose disks kept them from doing so for five seconds, acknowledged a write meanwhile. A server that leaves its history now holds its member until the process ends
  (`test_servers_that_are_slow_to_give_up_a_restore_take_no_write_meanwhile`).

For servers that are not members, the first gap was [closed later](holders_without_a_seat_follow_a_restore.md). One case was reasoned about and not shown: a write that a majority had logged before the restore, that is acknowledged after it, and whose servers all die before they note it, counts as earlier.

A second review read these three fixes and the vote in the file `end`, and tried no variant on running servers. It found one more case by reasoning: once some server has given a restore up, no majority is asked again. If the rest then
take a write and their members stop, a server without a seat that has not heard of the write gives up too. Its part of the write is then only in its `lost-*`.
